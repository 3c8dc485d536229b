//! The vocabulary shared with the replication layer.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One replicated log among those that share a store.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId(pub u16);

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The random identifier that a cluster receives at creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The owner of a data directory. Every file records it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Identity {
    /// The cluster that the node belongs to.
    pub cluster_id: ClusterId,
    /// The node within that cluster.
    pub node_id: u16,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "node {} of cluster {}", self.node_id, self.cluster_id)
    }
}

/// The members of a group. Each set has one bit per node id. The replication layer interprets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The nodes that count towards a quorum.
    pub voters: u128,
    /// The members that are joining or leaving. Those that are also in `voters` share one vote.
    pub nonvoters: u128,
    /// The entries that only the latest restore or operator's override has committed.
    pub forced_range: ForcedRange,
}

/// A range of log indexes. The length is in the upper bits of the end index, because format 1
/// stores only that index, and so has empty ranges. The encoding does not depend on the width.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ForcedRange(pub(crate) u128);

impl ForcedRange {
    const INDEX_BITS: u32 = 45;

    /// Creates `first_index..end_index`.
    pub fn new(first_index: u64, end_index: u64) -> Self {
        assert!(end_index >> Self::INDEX_BITS == 0, "end_index {end_index} is too large");
        let length = u128::from(end_index.saturating_sub(first_index));
        Self((length << Self::INDEX_BITS) | u128::from(end_index))
    }

    /// Returns the first index, unless the range is empty.
    pub fn get_first_index(self) -> Option<u64> {
        let length = (self.0 >> Self::INDEX_BITS) as u64;
        self.get_end_index().checked_sub(length).filter(|_| length > 0)
    }

    /// Returns the index of the first entry after the restore or override, or 0 if there was none.
    pub fn get_end_index(self) -> u64 {
        self.0 as u64 & ((1 << Self::INDEX_BITS) - 1)
    }
}

/// One entry of a group's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Index in the group's log, from 1.
    pub index: u64,
    /// Term of the leader that created the entry.
    pub term: u64,
    /// The configuration of a log that ends with this entry.
    pub configuration: Configuration,
    /// Opaque payload.
    pub data: Bytes,
}

impl Entry {
    /// Returns the entry's term and index.
    pub fn get_position(&self) -> LogPosition {
        LogPosition { term: self.term, index: self.index }
    }
}

/// The consensus state that a replica persists beside its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// Highest term seen.
    pub term: u64,
    /// The voter that received this replica's vote in `term`, or 0.
    pub vote: u64,
    /// Highest index known to be committed.
    pub commit: u64,
}

impl HardState {
    /// The `vote` of a replica that has only what cluster creation or a restore gave it.
    pub const INITIAL_VOTE: u64 = u64::MAX - 1;
}

/// The bits of a term above this one count the forks of its log.
const FORK_SHIFT: u32 = 32;

/// Returns a count that every restore and operator override raises, because each may have discarded
/// committed entries. Every later leader has a term at least as high, and so learns of them.
pub const fn get_fork_count(term: u64) -> u64 {
    term >> FORK_SHIFT
}

/// Returns the lowest term whose [fork count](get_fork_count) is above that of `term`.
pub const fn get_next_fork_term(term: u64) -> u64 {
    (get_fork_count(term) + 1) << FORK_SHIFT
}

/// The Unix time in seconds from which an override's fork count is measured: the start of 2026.
const FORK_EPOCH_SECONDS: u64 = 1_767_225_600;
/// The highest fork count that a clock selects, in 2059. Valid terms leave room above it.
const MAX_CLOCK_FORK_COUNT: u64 = (1 << 30) - (1 << 24);
/// How far a fork count can be ahead of a correct clock, because each replica is forced separately.
const MAX_FORK_LEAD: u64 = 16;

/// Returns the Unix time in nanoseconds for the overrides of a recovery: `wall_time_ns`, raised until
/// their terms exceed `term` and those of the recovery at `previous_time_ns`.
pub fn select_recovery_time(previous_time_ns: u64, term: u64, wall_time_ns: u64) -> u64 {
    let seconds = (previous_time_ns / 1_000_000_000).max(FORK_EPOCH_SECONDS + get_fork_count(term));
    // A clock in the far future must leave fork counts for later recoveries.
    let max_seconds = FORK_EPOCH_SECONDS + MAX_CLOCK_FORK_COUNT - (1 << 24);
    (wall_time_ns / 1_000_000_000).min(max_seconds).max(seconds + MAX_FORK_LEAD) * 1_000_000_000
}

/// Returns the term of an override that follows `term`, at the Unix time `wall_time_ns`.
///
/// Its fork count is the time in seconds, so it also exceeds those of earlier overrides that no
/// surviving disk shows. If the clock is provably behind, the count increases by `fallback_increment`.
pub fn compute_override_term(term: u64, wall_time_ns: u64, fallback_increment: u64) -> u64 {
    let fork_count = get_fork_count(term);
    let seconds = (wall_time_ns / 1_000_000_000).saturating_sub(FORK_EPOCH_SECONDS);
    let clock_count = seconds.min(MAX_CLOCK_FORK_COUNT);
    let is_clock_behind = clock_count == 0 || fork_count >= clock_count + MAX_FORK_LEAD;
    let increment = if is_clock_behind { fallback_increment } else { 1 };
    clock_count.max(fork_count + increment) << FORK_SHIFT
}

/// Returns a Unix time in microseconds that the clock of some override up to `term` has exceeded.
pub fn get_min_fork_time_us(term: u64) -> u64 {
    // Restores and earlier releases count without a clock, and stay far below this.
    const MIN_CLOCK_FORK_COUNT: u64 = 1 << 20;
    match get_fork_count(term) {
        ..MIN_CLOCK_FORK_COUNT => 0,
        fork_count => (FORK_EPOCH_SECONDS + fork_count - MAX_FORK_LEAD) * 1_000_000,
    }
}

/// A position in a log, ordered by term and then index. The default precedes the first entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// Term of the entry at `index`.
    pub term: u64,
    /// Index of the entry.
    pub index: u64,
}

/// What a store holds for one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGroup {
    /// `term` is at least that of the last entry; `commit` lies between `base` and the last entry.
    pub hard_state: HardState,
    /// The last entry of the group's archive.
    pub base: LogPosition,
    /// The configuration at `base`: the founding one in a created group without archived entries,
    /// and the default if it is unknown.
    pub base_configuration: Configuration,
    /// The consecutive entries after `base`.
    pub entries: Vec<Entry>,
    /// Whether explicit cluster creation wrote this group to this disk.
    pub is_created: bool,
    /// Whether data once reported durable may be missing, because of damage or of a reboot without
    /// a clean stop under [`Durability::Written`]. It stays set across restarts until the group
    /// writes to the journal again.
    pub is_damaged: bool,
}

impl StoredGroup {
    /// Returns the position of the last entry, archived or not.
    pub fn get_last_position(&self) -> LogPosition {
        self.entries.last().map_or(self.base, Entry::get_position)
    }
}

/// Identifies an append. Tickets increase, and become durable in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// When a [`Ticket`] counts as durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// The disk has it: it survives a power loss.
    #[default]
    Synced,
    /// The operating system has it: it survives a crash of the process.
    Written,
}

/// Asserts that the indexes of `entries` are consecutive and positive.
pub(crate) fn assert_consecutive<'a>(entries: impl IntoIterator<Item = &'a Entry>) {
    let mut entries = entries.into_iter();
    let Some(first) = entries.next() else { return };
    assert!(first.index > 0, "entry index is 0");
    for (entry, expected_index) in entries.zip(first.index + 1..) {
        assert_eq!(entry.index, expected_index, "entry indexes are not consecutive");
    }
}
