//! Takes snapshots from the live state, without pausing it (`journal/live-snapshots.md`).
//!
//! At the end of the entry at which one is due, the ledger is cloned and the pool starts a capture.
//! That is scanned in slices, and a job encodes and writes both. A snapshot that was passed without a
//! capture, as in a rebuild, is recomputed from the log. Both ways give the same bytes.

use super::Partition;
use crate::history::{HistoryError, LogView, RETRY_DELAY, write_due_snapshots};
use lotus_book::{OrderPool, PoolCapture};
use lotus_ledger::{InstrumentIndex, Ledger};
use lotus_options::VenueOptions;
use lotus_runtime::{ExitReason, Job, JobQueue, Time};
use lotus_types::{Timestamp, charge_reductions, get_reduction_count};
use std::collections::VecDeque;
use std::ops::Range;

/// The log grows by this many times a snapshot's size before the next snapshot, which bounds both
/// the share of the disk that snapshots take and the replay that follows one.
const LOG_BYTES_PER_SNAPSHOT_BYTE: u64 = 8;
/// Limits that growth, and with it the time of a restart, unless the snapshot itself is larger.
const MAX_INTERVAL_BYTES: u64 = 64 << 20;
/// While the log grows faster than this, an interval is extended by up to [`MAX_EXTENSION_FACTOR`].
/// Otherwise a busy partition would write and sync several snapshots a second.
const BUSY_BYTES_PER_SECOND: u64 = 2 << 20;
const MAX_EXTENSION_FACTOR: u64 = 4;
/// Replaying a report takes about as long as replaying this much of an ordinary log.
const LOG_BYTES_PER_REPORT: u64 = 16;
/// The complete captures that may wait for the archive or the job.
const MAX_QUEUE_LENGTH: usize = 2;
/// What one activation spends on a capture.
const SCAN_REDUCTIONS: u64 = 512;

/// When the next snapshot is due. It depends on the log alone, so all replicas agree.
///
/// Bytes measure commands. Reports measure events, because an event without a report accompanies a
/// trade or a command.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SnapshotSchedule {
    min_interval_bytes: u64,
    /// These bytes make it due from `due_time` on, and `overdue_bytes` at once.
    due_bytes: u64,
    due_time: Timestamp,
    overdue_bytes: u64,
    due_report_count: u64,
    /// Whether the state precedes rules version 5. An outcome of those rules can depend on a cache, so
    /// a snapshot at their end keeps a restart from computing it again.
    has_cache_dependent_rules: bool,
    /// The last index at which a snapshot was due and not captured, until a job recomputes it.
    missed_index: Option<u64>,
    /// The index at which the current interval has started.
    start_index: u64,
}

impl SnapshotSchedule {
    /// Returns the schedule after a snapshot of `ledger` and `pool`.
    pub fn new(ledger: &Ledger, pool: &OrderPool, options: &VenueOptions) -> Self {
        let min_interval_bytes = options.snapshot_interval_bytes;
        let mut schedule = Self {
            min_interval_bytes,
            due_bytes: 0,
            due_time: Timestamp(0),
            overdue_bytes: 0,
            due_report_count: 0,
            has_cache_dependent_rules: ledger.get_rules_version() < 5,
            missed_index: None,
            start_index: 0,
        };
        schedule.start_interval(ledger, pool);
        schedule
    }

    #[cold]
    fn start_interval(&mut self, ledger: &Ledger, pool: &OrderPool) {
        self.start_index = ledger.applied_index;
        let length = ledger.estimate_snapshot_length(pool);
        let interval = (length * LOG_BYTES_PER_SNAPSHOT_BYTE).min(MAX_INTERVAL_BYTES.max(length));
        let interval = interval.max(self.min_interval_bytes);
        self.due_bytes = ledger.applied_bytes + interval;
        let duration_ns = interval.saturating_mul(1_000_000_000 / BUSY_BYTES_PER_SECOND);
        self.due_time = Timestamp(ledger.get_log_time().0.saturating_add(duration_ns));
        let max_interval =
            interval.saturating_mul(MAX_EXTENSION_FACTOR).min(MAX_INTERVAL_BYTES.max(interval));
        self.overdue_bytes = ledger.applied_bytes + max_interval;
        self.due_report_count =
            ledger.sessions.get_report_count() + interval / LOG_BYTES_PER_REPORT;
    }

    /// Follows the end of an entry, and returns whether a snapshot is due there.
    #[inline]
    pub fn advance(&mut self, ledger: &Ledger, pool: &OrderPool) -> bool {
        let (day, index) = (&ledger.trading_day, ledger.applied_index);
        let ends_cache_dependence =
            self.has_cache_dependent_rules && ledger.get_rules_version() >= 5;
        self.has_cache_dependent_rules ^= ends_cache_dependence;
        let is_due = ledger.applied_bytes >= self.due_bytes
            && (ledger.get_log_time() >= self.due_time
                || ledger.applied_bytes >= self.overdue_bytes)
            || ledger.sessions.get_report_count() >= self.due_report_count
            || ends_cache_dependence && ledger.sessions.get_report_count() > 0
            || day.get_last_boundary().is_some_and(|boundary| boundary.index == index)
            || day.journal_cuts.last().is_some_and(|cut| cut.1 == index);
        if is_due {
            self.start_interval(ledger, pool);
        }
        is_due
    }

    /// Follows the end of an entry at which nothing is captured.
    pub fn pass_entry(&mut self, ledger: &Ledger, pool: &OrderPool) {
        if self.advance(ledger, pool) {
            self.missed_index = Some(ledger.applied_index);
        }
    }
}

/// Accepts that a snapshot was not written because the disk is full.
pub(crate) fn tolerate_full_disk(result: Result<(), HistoryError>) -> Result<(), HistoryError> {
    match result {
        // Retention recomputes the snapshots that it needs.
        Err(error) if error.is_disk_full() => tracing::warn!(%error, "omitting a snapshot"),
        result => result?,
    }
    Ok(())
}

pub(super) struct Snapshotter {
    schedule: SnapshotSchedule,
    /// The ledger of the pool's capture, and the books that the scan has yet to reach.
    scan: Option<(Box<Ledger>, Range<InstrumentIndex>)>,
    /// Oldest first.
    captures: VecDeque<(Box<Ledger>, Box<PoolCapture>)>,
    /// With the index of its last snapshot.
    job: Option<(u64, Job<Result<(), HistoryError>>)>,
    retry_time: Time,
    /// The highest index for which archiving was requested.
    requested_index: u64,
}

impl Snapshotter {
    pub fn new(schedule: SnapshotSchedule) -> Self {
        let (captures, retry_time) = (VecDeque::new(), Time::ZERO);
        Self { schedule, scan: None, captures, job: None, retry_time, requested_index: 0 }
    }

    /// Returns the last index at which a snapshot was due.
    #[inline]
    pub fn get_last_due_index(&self) -> u64 {
        self.schedule.start_index
    }

    /// Starts a capture if one is due at the entry that has just been applied.
    #[inline]
    pub fn handle_entry_end(&mut self, ledger: &mut Ledger, pool: &mut OrderPool) {
        if self.schedule.advance(ledger, pool) {
            self.start_capture(ledger, pool);
        }
    }

    #[cold]
    fn start_capture(&mut self, ledger: &mut Ledger, pool: &mut OrderPool) {
        if self.scan.is_some() || self.captures.len() == MAX_QUEUE_LENGTH {
            return self.schedule.missed_index = Some(ledger.applied_index);
        }
        pool.start_capture();
        let book_count = ledger.get_instruments().len() as InstrumentIndex;
        self.scan = Some((ledger.capture_state(), 0..book_count));
    }

    /// Continues the scan and starts the next job. Returns whether the scan needs another call.
    #[inline]
    pub fn poll(
        &mut self,
        ledger: &Ledger,
        pool: &mut OrderPool,
        partition: &Partition,
    ) -> Result<bool, ExitReason> {
        if self.scan.is_some() {
            self.continue_scan(pool, partition);
        }
        if self.job.is_some() || self.schedule.missed_index.is_some() || !self.captures.is_empty() {
            self.poll_job(ledger, partition)?;
        }
        Ok(self.scan.is_some())
    }

    #[cold]
    fn continue_scan(&mut self, pool: &mut OrderPool, partition: &Partition) -> Option<()> {
        let end_count = get_reduction_count() + SCAN_REDUCTIONS;
        while get_reduction_count() < end_count {
            let (_, indexes) = self.scan.as_mut()?;
            if indexes.start < indexes.end {
                charge_reductions(1);
                // If the owner is down, the applier is about to restart.
                let book = partition.owners.read_book(pool, indexes.start, |book| book.copy_head());
                pool.save_book(book?);
                indexes.start += 1;
            } else if let Some(books) = pool.continue_capture() {
                self.captures.push_back((self.scan.take()?.0, books));
            }
        }
        Some(())
    }

    #[cold]
    fn poll_job(&mut self, ledger: &Ledger, partition: &Partition) -> Result<(), ExitReason> {
        let Partition { group, system, applier, options, hash_seed, .. } = partition;
        if let Some((index, job)) = &self.job {
            let Some(result) = job.try_take() else { return Ok(()) };
            if partition.unwrap_history_result(result)?.is_none() {
                self.schedule.missed_index = self.schedule.missed_index.max(Some(*index));
                self.retry_time = system.get_time() + RETRY_DELAY;
            }
            self.job = None;
        }
        let missed_index =
            self.schedule.missed_index.filter(|_| system.get_time() >= self.retry_time);
        let captured_index = self.captures.front().map(|(ledger, _)| ledger.applied_index);
        let Some(index) = missed_index.into_iter().chain(captured_index).min() else {
            return Ok(());
        };
        if index > self.requested_index {
            // Few bytes can have caused the work, and those would not be archived soon.
            group.request_archiving();
            self.requested_index = index;
        }
        // A snapshot beyond the archive could outlive the entries that it needs to be verified.
        if group.get_archived_index() < index || partition.is_generation_due(ledger) {
            return Ok(());
        }
        let (queue, waker) = (JobQueue::Compute, applier.get_waker());
        let capture = self.captures.pop_front_if(|(ledger, _)| ledger.applied_index == index);
        let job = if let Some((ledger, books)) = capture {
            let archive = group.get_archive();
            let write = move || {
                let result = archive.write_snapshot(index, &ledger.encode_capture(*books));
                tolerate_full_disk(result.map_err(Into::into))
            };
            system.spawn_job(queue, waker, write)
        } else {
            self.schedule.missed_index = None;
            let (log, amendments) = (LogView::start_capture(group, index), ledger.get_amendments());
            let (options, hash_seed) = (*options, *hash_seed);
            let write = move || {
                tolerate_full_disk(write_due_snapshots(&log, &amendments, &options, hash_seed))
            };
            system.spawn_job(queue, waker, write)
        };
        self.job = Some((index, job));
        Ok(())
    }

    /// Returns the memory of the captures, which a background job should free.
    pub fn into_captures(self) -> impl Send {
        (self.scan, self.captures)
    }
}
