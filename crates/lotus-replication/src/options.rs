//! Timeouts and size limits of a replica.

use std::time::Duration;

/// The number of ticks in one election timeout.
pub(super) const TICKS_PER_TIMEOUT: u32 = 5;

/// The settings of every replica on a node. Byte limits apply to each group separately, except
/// `catch_up_bytes_per_second`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaOptions {
    /// The backstop of the failure detector: how long a leader or a quorum may stay silent.
    pub election_timeout: Duration,
    /// How long the preferred leader must be caught up after a fault before leadership returns.
    pub leader_return_delay: Duration,
    /// How long each of the three phases of a hand-over may take beyond the target's measured lag.
    pub handover_timeout: Duration,
    /// How long a new commit index waits for an append to carry it before it is sent alone. The
    /// first entry after a hand-over waits as long for a write that it can share.
    pub commit_notice_delay: Duration,
    /// The size at which an append or a Recovery copy is split into another message.
    pub max_message_bytes: u64,
    /// The bytes of entries that a standby may leave unacknowledged.
    pub window_bytes: u64,
    /// The machine's memory in which a leader keeps the entries that it has sent before its own sync.
    /// It grows by half of this whenever the disk lags by more.
    pub sent_entry_bytes: usize,
    /// The bytes of committed entries that start an archive job.
    pub archive_batch_bytes: u64,
    /// The bytes of recent entries that always stay in memory.
    pub min_retained_bytes: u64,
    /// The bytes of entries that stay in memory while the application or a standby needs them.
    pub max_retained_bytes: u64,
    /// The bytes that may await a sync or the archive before the replica takes no more entries.
    pub max_backlog_bytes: u64,
    /// The size of one chunk of a catch-up or backfill.
    pub catch_up_chunk_bytes: usize,
    /// The rate of all catch-ups and backfills of a node together, unless a quorum depends on one.
    /// A catch-up also copies what its group commits meanwhile.
    pub catch_up_bytes_per_second: u64,
    /// The bytes of the archive that one scrubbing step verifies.
    pub scrub_step_bytes: usize,
    /// The time between two scrubbing steps.
    pub scrub_step_interval: Duration,
    /// The time before each pass of the scrubber over the archive.
    pub scrub_pause: Duration,
    /// Whether the first index of every replica counts as a [retention boundary](crate::Group::set_retention_boundary).
    /// It is always set for the control group, whose snapshots replace its history.
    pub adopts_peer_expiry: bool,
    /// The recent terms of each group whose first entries the node remembers. With 0, a forced
    /// recovery keeps all requests of a deposed leader, as it does if no other node has survived.
    pub max_term_start_count: usize,
}

impl Default for ReplicaOptions {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(500),
            leader_return_delay: Duration::from_secs(10),
            handover_timeout: Duration::from_millis(20),
            commit_notice_delay: Duration::from_millis(1),
            max_message_bytes: 64 << 10,
            window_bytes: 1 << 20,
            sent_entry_bytes: 1 << 20,
            archive_batch_bytes: 2 << 20,
            min_retained_bytes: 4 << 20,
            max_retained_bytes: 32 << 20,
            max_backlog_bytes: 64 << 20,
            catch_up_chunk_bytes: 512 << 10,
            catch_up_bytes_per_second: 64 << 20,
            scrub_step_bytes: 256 << 10,
            scrub_step_interval: Duration::from_secs(1),
            scrub_pause: Duration::from_mins(10),
            adopts_peer_expiry: false,
            max_term_start_count: crate::log::MAX_TERM_START_COUNT,
        }
    }
}

impl ReplicaOptions {
    /// Returns the period of Raft heartbeats and of all other periodic work.
    pub(super) fn get_tick_interval(&self) -> Duration {
        self.election_timeout / TICKS_PER_TIMEOUT
    }

    /// Returns the initial length of each of the two buffers of `sent_entry_bytes`.
    pub(super) fn get_sent_buffer_word_count(&self) -> usize {
        self.sent_entry_bytes / 2 / size_of::<u64>()
    }

    /// Returns the distance between the election timers of voters of adjacent rank.
    pub(super) fn get_stagger(&self) -> Duration {
        self.get_tick_interval() / 2
    }
}
