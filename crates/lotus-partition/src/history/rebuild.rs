//! Rebuilds a partition's state after a start, a crash or a catch-up, and writes its snapshots.

use super::log_view::is_amendment;
use super::replay::quarantine_discarded_snapshots;
use super::{HistoryError, LogView, Ring, apply_log, load_latest_state};
use crate::Partition;
use crate::recording::Recorder;
use crate::snapshots::{SnapshotSchedule, store_snapshot};
use lotus_ledger::{Amendments, OutputSink, Replay, RoutedReport};
use lotus_options::VenueOptions;
use lotus_runtime::{Job, JobPanic, JobQueue};
use lotus_types::FeedMessage;
use std::ops::ControlFlow;
use std::sync::Arc;

/// A partition's state, ready to be handed to its processes.
pub(crate) struct Rebuilt {
    pub replay: Replay,
    pub reports: Ring<RoutedReport>,
    pub feed: Ring<FeedMessage>,
    pub schedule: SnapshotSchedule,
    pub recorder: Option<Box<Recorder>>,
}

/// A rebuild in the background. Dropping it ends the job before its next entry.
pub(crate) struct RebuildJob {
    job: Job<Option<Result<Rebuilt, HistoryError>>>,
    _interest: Arc<()>,
}

impl RebuildJob {
    /// Computes the state at the end of `log`, from `previous` if there is one.
    pub fn spawn(partition: &Partition, mut log: LogView, previous: Option<Box<Rebuilt>>) -> Self {
        let (&Partition { id, options, hash_seed, .. }, interest) = (partition, Arc::new(()));
        log.rebuild_interest = Some(Arc::downgrade(&interest));
        let rebuild = move || {
            (!log.is_abandoned()).then(|| match previous {
                Some(previous) => continue_rebuild(*previous, &log, &options, hash_seed),
                None => rebuild_partition(&log, &options, hash_seed),
            })
        };
        let (queue, waker) = (JobQueue::Rebuild(id.0), partition.applier.get_waker());
        Self { job: partition.system.spawn_job(queue, waker, rebuild), _interest: interest }
    }

    pub fn try_take(&self) -> Option<Result<Result<Rebuilt, HistoryError>, JobPanic>> {
        self.job.try_take()?.transpose()
    }
}

impl LogView {
    /// Returns whether it belongs to a rebuild whose result nobody awaits.
    fn is_abandoned(&self) -> bool {
        self.rebuild_interest.as_ref().is_some_and(|interest| interest.strong_count() == 0)
    }
}

struct OutputRings {
    reports: Ring<RoutedReport>,
    feed: Ring<FeedMessage>,
}

impl OutputSink for OutputRings {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.reports.push(routed.position, routed.clone());
    }

    fn handle_generation(&mut self, generation: u64) {
        self.feed.reset(generation + 1);
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed.push(message.number, *message);
    }
}

/// Computes the state at the end of `log`.
pub(crate) fn rebuild_partition(
    log: &LogView,
    options: &VenueOptions,
    hash_seed: u64,
) -> Result<Rebuilt, HistoryError> {
    let mut replay = load_latest_state(log, hash_seed, |_| true)?;
    let amendments = log.find_amendments(replay.ledger.applied_index + 1)?;
    let mut outdated_indexes = Vec::new();
    while replay.ledger.set_amendments(&amendments).is_err() {
        // The snapshot contains the effect of a command that was skipped or renumbered afterwards.
        let index = replay.ledger.applied_index;
        replay = load_latest_state(log, hash_seed, |ledger| ledger.applied_index < index)?;
        if replay.ledger.applied_index >= index {
            return Err(HistoryError::MissingEntry(index.saturating_sub(1)));
        }
        outdated_indexes.push(index);
    }
    // Only now is it certain that the entries can replace them.
    outdated_indexes.into_iter().try_for_each(|index| log.archive.remove_snapshot(index))?;
    quarantine_discarded_snapshots(log, replay.ledger.applied_index)?;
    let mut rings = OutputRings {
        reports: Ring::new(options.ring_capacity),
        feed: Ring::new(options.ring_capacity),
    };
    rings.reports.reset(replay.ledger.sessions.get_report_count() + 1);
    rings.feed.reset(replay.ledger.feed_number + 1);
    let mut schedule = SnapshotSchedule::new(&replay.ledger, &replay.books.pool, options);
    apply_log(&mut replay, log, &mut rings, |replay, _| {
        schedule.pass_entry(&replay.ledger, &replay.books.pool);
        Ok(!log.is_abandoned())
    })?;
    let recorder = Recorder::create_if_enabled(&replay.ledger, options);
    Ok(Rebuilt { replay, reports: rings.reports, feed: rings.feed, schedule, recorder })
}

/// Advances `previous` to the end of `log`. Starts again from a snapshot if a later one exists, or
/// if the further entries have a gap or an amendment.
pub(crate) fn continue_rebuild(
    previous: Rebuilt,
    log: &LogView,
    options: &VenueOptions,
    hash_seed: u64,
) -> Result<Rebuilt, HistoryError> {
    let Rebuilt { mut replay, reports, feed, mut schedule, .. } = previous;
    let indexes = replay.ledger.applied_index + 1..=log.get_last_index();
    let (mut rings, mut is_complete) = (OutputRings { reports, feed }, false);
    if !log.archive.list_snapshots().iter().any(|index| indexes.contains(index))
        && log.archive.find_consecutive_start(log.archived_index) <= *indexes.start()
    {
        // One pass, because a second would halve the rate at which a slow disk gains on the log.
        log.visit_entries(*indexes.start(), |entry| {
            let Replay { ledger, books } = &mut replay;
            // A command that fails may have a skip record, which only a full rebuild looks for.
            if is_amendment(entry)
                || log.is_abandoned()
                || ledger.apply_entry(entry.index, &entry.data, books, &mut rings).is_err()
            {
                return Ok(ControlFlow::Break(()));
            }
            schedule.pass_entry(ledger, &books.pool);
            is_complete = entry.index == *indexes.end();
            Ok(ControlFlow::Continue(()))
        })?;
    }
    if !is_complete && !log.is_abandoned() {
        drop(replay);
        return rebuild_partition(log, options, hash_seed);
    }
    let recorder = Recorder::create_if_enabled(&replay.ledger, options);
    Ok(Rebuilt { replay, reports: rings.reports, feed: rings.feed, schedule, recorder })
}

/// Writes the snapshots that are due within `log`, from a copy of the state that is recomputed
/// here.
pub(crate) fn write_due_snapshots(
    log: &LogView,
    amendments: &Amendments,
    options: &VenueOptions,
    hash_seed: u64,
) -> Result<(), HistoryError> {
    let mut replay = load_latest_state(log, hash_seed, |_| true)?;
    replay.ledger.set_amendments(amendments)?;
    let mut schedule = SnapshotSchedule::new(&replay.ledger, &replay.books.pool, options);
    apply_log(&mut replay, log, &mut (), |replay, _| {
        let index = replay.ledger.applied_index;
        // A snapshot beyond the archive could outlive the entries that it needs to be verified.
        if schedule.advance(&replay.ledger, &replay.books.pool) && index <= log.archived_index {
            store_snapshot(&log.archive, index, &replay.encode_snapshot())?;
        }
        Ok(true)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestLog;

    #[test]
    fn ends_an_abandoned_rebuild_after_its_current_entry() {
        let mut log = TestLog::new().get_history().log;
        log.rebuild_interest = Some(std::sync::Weak::new());

        let rebuilt = rebuild_partition(&log, &VenueOptions::default(), 1).unwrap();

        assert_eq!((rebuilt.replay.ledger.applied_index, log.get_last_index()), (1, 2));
    }
}
