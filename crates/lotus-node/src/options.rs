//! What a node needs to know to trade.

use lotus_access::Logins;
use lotus_feed::MoldOptions;
use lotus_options::VenueOptions;
use lotus_partition::{MarketOptions, RetentionOptions};
use lotus_placement::ControlOptions;
use lotus_replication::ReplicaOptions;
use lotus_transport::ClusterOptions;
use lotus_types::{FirmId, Instrument};
use std::net::SocketAddr;

/// The parameters of [`Node::start`](crate::Node::start).
#[derive(Clone)]
pub struct NodeOptions {
    /// The node's identity, its peers and the placement of partitions.
    pub cluster: ClusterOptions,
    /// The settings of healing and balancing.
    pub control: ControlOptions,
    /// The settings of its replicas.
    pub replica: ReplicaOptions,
    /// Deadlines and limits of trading.
    pub venue: VenueOptions,
    /// The trading rules and the schedule.
    pub market: MarketOptions,
    /// What happens to the journal of closed days.
    pub retention: RetentionOptions,
    /// Where members log in, or `None` if the node is not a gateway.
    pub order_address: Option<SocketAddr>,
    /// Where a gateway accepts FIX sessions, if it does.
    pub fix_address: Option<SocketAddr>,
    /// The feed address of each node, indexed by node id. The node listens on its own.
    pub feed_addresses: Vec<SocketAddr>,
    /// Where the node serves SoupBinTCP and, with the same port for UDP, MoldUDP64.
    pub itch_address: Option<SocketAddr>,
    /// The MoldUDP64 lines.
    pub mold: MoldOptions,
    /// The instruments of all partitions. A new leader lists those that its log lacks.
    pub instruments: Vec<Instrument>,
    /// The firms and their names.
    pub firms: Vec<(FirmId, String)>,
    /// The members' credentials.
    pub logins: Logins,
}
