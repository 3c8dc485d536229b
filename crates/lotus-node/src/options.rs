//! What a node needs to know to trade.

use lotus_access::{AddressBook, ReferenceRecord};
use lotus_feed::MoldOptions;
use lotus_options::{RulesParser, VenueOptions};
use lotus_placement::ControlOptions;
use lotus_replication::ReplicaOptions;
use lotus_transport::ClusterOptions;
use std::net::SocketAddr;
use std::rc::Rc;

/// Reads the settings, instruments, firms and logins from a node's files, if it has them all.
pub type RecordLoader = Rc<dyn Fn() -> Result<Option<Vec<ReferenceRecord>>, String>>;

/// The parameters of [`Node::start`](crate::Node::start).
#[derive(Clone)]
pub struct NodeOptions {
    /// The node's identity, its peers and the placement of partitions.
    pub cluster: ClusterOptions,
    /// The admin secrets that it accepts, oldest first. The venue's sites share one, which signs site epochs.
    pub site_secrets: Vec<lotus_types::Secret>,
    /// The most scheduler threads that it uses.
    pub thread_count: usize,
    /// The settings of healing and balancing.
    pub control: ControlOptions,
    /// The settings of its replicas.
    pub replica: ReplicaOptions,
    /// Deadlines and limits of trading.
    pub venue: VenueOptions,
    /// Interprets the venue settings that the control group stores.
    pub rules_parser: Rc<RulesParser>,
    /// Where the replicas copy closed days. No other cluster may use it.
    pub archive_directory: Option<std::path::PathBuf>,
    /// The order and ITCH addresses of each node. The node listens on those that it has; MoldUDP64
    /// uses the ITCH port for UDP.
    pub address_book: AddressBook,
    /// Where a gateway accepts FIX sessions, if it does.
    pub fix_address: Option<SocketAddr>,
    /// The feed address of each node, indexed by node id. The node listens on its own.
    pub feed_addresses: Vec<SocketAddr>,
    /// The MoldUDP64 lines.
    pub mold: MoldOptions,
    /// Called at the start unless the node has stored the venue settings, which are imported last.
    pub load_initial_records: RecordLoader,
}
