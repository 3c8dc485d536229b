//! The deadlines and limits of trading, which gateways, partitions and the feed share.

mod rules;

pub use rules::{MarketOptions, ProtectionOptions, RulesParser, VenueRules};

use std::time::Duration;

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
    /// A deliberate defect, for showing that a checker detects it.
    #[cfg(feature = "planted-bugs")]
    pub planted_bug: Option<PlantedBug>,
}

/// Cancels have this many times the capacity of orders in every queue.
pub const CANCEL_CAPACITY_FACTOR: u32 = 4;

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
    /// A gateway resends the requests behind an unanswered attach although it has seen a report.
    ResendBehindUnansweredAttach,
    /// A cancel that passes a replay leaves the held orders that it selects.
    CancelMissesHeldOrders,
}

impl VenueOptions {
    /// Returns whether `bug` is selected, which is constantly false in a normal build.
    #[inline(always)]
    pub fn has_bug(&self, bug: PlantedBug) -> bool {
        #[cfg(feature = "planted-bugs")]
        let selected = self.planted_bug;
        #[cfg(not(feature = "planted-bugs"))]
        let selected = None;
        selected == Some(bug)
    }
}
