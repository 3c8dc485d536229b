//! The deadlines and limits of trading, which gateways, partitions and the feed share.

mod rules;

pub use rules::{MarketOptions, ProtectionOptions, RetentionPolicy, RulesParser, VenueRules};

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
    /// The bytes of recorded output after which a replica writes a chunk, or 0 to record nothing.
    pub chunk_length: usize,
    /// The least log growth between two snapshots of a partition.
    pub snapshot_interval_bytes: u64,
    /// The uncommitted commands of a partition above which orders wait in their mailboxes.
    pub commit_window: u32,
    /// The orders that one instrument's mailbox holds. Cancels have four times as much.
    pub mailbox_capacity: usize,
    /// The most unanswered orders of one firm from one node to one partition. Cancels have a
    /// separate limit that is four times as high.
    pub firm_window: u32,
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
            chunk_length: 4 << 20,
            snapshot_interval_bytes: 8 << 20,
            commit_window: 8192,
            mailbox_capacity: 8192,
            firm_window: 4096,
        }
    }
}
