//! What a node needs to know to trade.

use crate::reference::Logins;
use crate::{MarketOptions, MoldOptions};
use lotus_cluster::replica::ReplicaOptions;
use lotus_cluster::{ClusterOptions, ControlOptions};
use lotus_types::{FirmId, Instrument, RateLimits, RiskLimits};
use std::net::SocketAddr;
use std::time::Duration;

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
    pub retention: crate::RetentionOptions,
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

/// Deadlines and limits of trading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VenueOptions {
    /// How long after its arrival an order or replace may be sequenced.
    pub order_deadline: Duration,
    /// The same for a cancel, which waits out a failover.
    pub cancel_deadline: Duration,
    /// How often an idle client must send a heartbeat.
    pub session_heartbeat_interval: Duration,
    /// The reports, and the feed messages, that each replica keeps in memory.
    pub ring_capacity: usize,
    /// The least log growth between two snapshots of a partition.
    pub snapshot_interval_bytes: u64,
    /// The uncommitted commands of a partition above which orders wait in their mailboxes.
    pub commit_window: u32,
    /// The orders that one instrument's mailbox holds. Cancels have four times as much.
    pub mailbox_capacity: usize,
    /// The most unanswered orders of one firm from one gateway to one partition. Cancels have a
    /// separate limit that is four times as high.
    pub firm_window: u32,
    /// Whether logins may ask for cancel on disconnect.
    pub cancel_on_disconnect: bool,
    /// How long such a session may be without a connection.
    pub disconnect_grace_period: Duration,
    /// The limits on the orders of a firm that has none of its own.
    pub risk_limits: RiskLimits,
    /// The request rates of a firm that has none of its own.
    pub rate_limits: RateLimits,
    /// A deliberate defect, for showing that a checker detects it.
    #[cfg(feature = "planted-bugs")]
    pub planted_bug: Option<PlantedBug>,
}

/// Cancels have this many times the capacity of orders in every queue.
pub(crate) const CANCEL_CAPACITY_FACTOR: u32 = 4;

impl Default for VenueOptions {
    fn default() -> Self {
        Self {
            order_deadline: Duration::from_millis(5),
            cancel_deadline: Duration::from_secs(1),
            session_heartbeat_interval: Duration::from_secs(10),
            ring_capacity: 1 << 15,
            snapshot_interval_bytes: 8 << 20,
            commit_window: 8192,
            mailbox_capacity: 8192,
            firm_window: 4096,
            cancel_on_disconnect: false,
            disconnect_grace_period: Duration::from_secs(10),
            risk_limits: RiskLimits::default(),
            rate_limits: RateLimits::default(),
            #[cfg(feature = "planted-bugs")]
            planted_bug: None,
        }
    }
}

/// A deliberate defect. Only a build with the `planted-bugs` feature can select one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// A gateway refuses the requests in flight when their stream closes, without a fence.
    RefuseInDoubt,
    /// Requests are applied whatever their gateway epoch.
    IgnoreGatewayEpoch,
    /// Requests are applied whatever their session epoch.
    IgnoreSessionEpoch,
    /// Orders are sequenced after their deadline.
    IgnoreDeadline,
    /// A cancel overtakes the order that it names.
    CancelOvertakesTarget,
    /// A new leader does not resend the reports that a gateway missed.
    SkipMissedReports,
    /// A gateway refuses resent FIX requests without waiting for the replay.
    RefuseResentEarly,
    /// One partition, instead of a majority, completes a read or write of a FIX checkpoint.
    CheckpointMinority,
    /// The orders that a mass cancel overtakes are still sequenced.
    MassCancelMissesQueuedOrders,
    /// A login sends requests to an unused partition before it has opened its usage register.
    UsePartitionBeforeOpen,
    /// A closed usage register omits the partitions whose first requests are still in flight.
    CloseWithoutRequestsInFlight,
}

impl VenueOptions {
    /// Returns whether `bug` is selected, which is constantly false in a normal build.
    #[inline(always)]
    pub(crate) fn has_bug(&self, bug: PlantedBug) -> bool {
        #[cfg(feature = "planted-bugs")]
        let selected = self.planted_bug;
        #[cfg(not(feature = "planted-bugs"))]
        let selected = None;
        selected == Some(bug)
    }
}
