//! Rebuilds a partition's state after a start, a crash or a catch-up, and writes its snapshots.

use super::log_view::is_amendment;
use super::replay::quarantine_discarded_snapshots;
use super::{HistoryError, LogView, Ring, apply_log, load_latest_state};
use crate::Partition;
use crate::recording::{RebuildRecording, Recorder};
use crate::snapshots::{SnapshotSchedule, tolerate_full_disk};
use lotus_frames::OutputDigest;
use lotus_journal::Entry;
use lotus_ledger::{Amendments, ApplyError, OutputSink, Replay, RoutedReport};
use lotus_options::VenueOptions;
use lotus_runtime::{Job, JobPanic, JobQueue};
use lotus_transport::NodeSet;
use lotus_types::{FeedMessage, charge_reductions, get_reduction_count};
use std::ops::ControlFlow;
use std::sync::Arc;

/// A job ends inside an entry that has taken this many reductions, and another continues it. So a
/// command that never ends does not block the other partitions of the job's queue.
const MAX_ENTRY_REDUCTIONS: u64 = 1 << 20;

/// A partition's state, which is ready for its processes unless its ledger is paused.
pub(crate) struct Rebuilt {
    pub replay: Replay,
    pub reports: Ring<RoutedReport>,
    pub feed: Ring<FeedMessage>,
    pub schedule: SnapshotSchedule,
    pub recording: RebuildRecording,
    /// The log's `rejected_digest`, if the replay has computed it again.
    pub repeated_digest: Option<OutputDigest>,
    /// The ledger has the amendments of the entries up to this index.
    amended_index: u64,
}

/// The result of a job, its log, and [`RebuildJob::voters_since_failure`].
type JobOutput = (Result<Rebuilt, HistoryError>, LogView, NodeSet);

/// A rebuild in the background. Dropping it ends the job before its next entry.
pub(crate) struct RebuildJob {
    job: Job<Option<JobOutput>>,
    /// If the result is a book's failure, the voters of all entries from the failing one on.
    pub voters_since_failure: NodeSet,
    /// The last entry inside which a job has ended.
    pub paused_index: Option<u64>,
    _interest: Arc<()>,
}

impl RebuildJob {
    /// Computes the state at the end of `log`, from `previous` if there is one.
    pub fn spawn(partition: &Partition, mut log: LogView, previous: Option<Box<Rebuilt>>) -> Self {
        let (&Partition { id, options, hash_seed, .. }, interest) = (partition, Arc::new(()));
        log.rebuild_interest = Some(Arc::downgrade(&interest));
        log.rejected_digest = partition.find_rejected_digest();
        let ledger = previous.as_ref().map(|previous| &previous.replay.ledger);
        let paused_index = ledger.filter(|it| it.is_paused()).map(|it| it.applied_index + 1);
        let rebuild = move || {
            let mut result = (!log.is_abandoned()).then(|| match previous {
                Some(previous) => continue_rebuild(*previous, &log, &options, hash_seed),
                None => rebuild_partition(&log, &options, hash_seed),
            })?;
            let mut voters = NodeSet::default();
            if let Err(HistoryError::Apply(ApplyError::BookFailed(position))) = result {
                result = log.find_voters(position.index).map(|found| voters = found).and(result);
            }
            // This thread frees the entries, unless another job needs them.
            if !result.as_ref().is_ok_and(|rebuilt| rebuilt.replay.ledger.is_paused()) {
                log.tail = Vec::new();
            }
            Some((result, log, voters))
        };
        let (queue, waker) = (JobQueue::Rebuild(id.0), partition.applier.get_waker());
        let job = partition.system.spawn_job(queue, waker, rebuild);
        Self { job, voters_since_failure: NodeSet::default(), paused_index, _interest: interest }
    }

    /// Returns the result, or continues a rebuild whose job has ended inside an entry.
    pub fn poll_result(
        &mut self,
        partition: &Partition,
    ) -> Option<Result<Result<Rebuilt, HistoryError>, JobPanic>> {
        match self.job.try_take()?.transpose()? {
            Ok((Ok(rebuilt), log, _)) if rebuilt.replay.ledger.is_paused() => {
                *self = Self::spawn(partition, log, Some(Box::new(rebuilt)));
                None
            }
            result => Some(result.map(|(result, _, voters)| {
                self.voters_since_failure = voters;
                result
            })),
        }
    }
}

impl LogView {
    /// Returns whether it belongs to a rebuild whose result nobody awaits.
    fn is_abandoned(&self) -> bool {
        self.rebuild_interest.as_ref().is_some_and(|interest| interest.strong_count() == 0)
    }
}

struct RebuildSink<'a> {
    reports: &'a mut Ring<RoutedReport>,
    feed: &'a mut Ring<FeedMessage>,
    recorder: Option<&'a mut Recorder>,
}

impl OutputSink for RebuildSink<'_> {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.reports.push(routed.position, routed.clone());
        if let Some(recorder) = &mut self.recorder {
            recorder.handle_report(routed);
        }
    }

    fn handle_generation(&mut self, generation: u64) {
        self.feed.reset(generation + 1);
        if let Some(recorder) = &mut self.recorder {
            recorder.handle_generation(generation);
        }
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed.push(message.number, *message);
        if let Some(recorder) = &mut self.recorder {
            recorder.handle_feed_message(message);
        }
    }
}

impl Rebuilt {
    /// Starts or continues `entry` of `log`. Breaks if that is unfinished, or the rebuild is abandoned.
    fn apply_entry(&mut self, entry: &Entry, log: &LogView) -> Result<ControlFlow<()>, ApplyError> {
        let Self { replay: Replay { ledger, books }, reports, feed, schedule, recording, .. } =
            self;
        let mut sink = RebuildSink { reports, feed, recorder: recording.recorder.as_deref_mut() };
        let end_count = get_reduction_count() + MAX_ENTRY_REDUCTIONS;
        let should_yield = || {
            charge_reductions(1);
            get_reduction_count() >= end_count
        };
        ledger.apply_entry_slice(entry.index, &entry.data, books, &mut sink, should_yield)?;
        if ledger.is_paused() {
            return Ok(ControlFlow::Break(()));
        }
        schedule.pass_entry(ledger, &books.pool);
        recording.finish_entry(ledger, log.get_last_index());
        if let Some(digest) = log.rejected_digest
            && digest.index == entry.index
            && digest.value == ledger.compute_output_digest()
        {
            self.repeated_digest = Some(digest);
        }
        Ok(if log.is_abandoned() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    /// Applies the rest of `log`, all of whose amendments the ledger has.
    fn apply_amended_log(mut self, log: &LogView) -> Result<Self, HistoryError> {
        let next_index = self.replay.ledger.applied_index + 1;
        log.visit_entries(next_index, |entry| Ok(self.apply_entry(entry, log)?))?;
        Ok(self)
    }
}

/// Computes the state at the end of `log`, or inside a long entry.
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
    let (mut reports, mut feed) =
        (Ring::new(options.ring_capacity), Ring::new(options.ring_capacity));
    reports.reset(replay.ledger.sessions.get_report_count() + 1);
    feed.reset(replay.ledger.feed_number + 1);
    let schedule = SnapshotSchedule::new(&replay.ledger, &replay.books.pool, options);
    let recording = RebuildRecording::new(&replay.ledger, log, options.chunk_length);
    let amended_index = log.get_last_index();
    Rebuilt { replay, reports, feed, schedule, recording, repeated_digest: None, amended_index }
        .apply_amended_log(log)
}

/// Advances `previous` to the end of `log`. Starts again from a snapshot if a later one exists, or
/// if the further entries have a gap or an amendment.
pub(crate) fn continue_rebuild(
    mut previous: Rebuilt,
    log: &LogView,
    options: &VenueOptions,
    hash_seed: u64,
) -> Result<Rebuilt, HistoryError> {
    if previous.amended_index == log.get_last_index() {
        return previous.apply_amended_log(log);
    }
    let indexes = previous.replay.ledger.applied_index + 1..=log.get_last_index();
    let mut is_usable = false;
    if !log.archive.list_snapshots().iter().any(|index| indexes.contains(index))
        && log.archive.find_consecutive_start(log.archived_index) <= *indexes.start()
    {
        // One pass, because a second would halve the rate at which a slow disk gains on the log.
        log.visit_entries(*indexes.start(), |entry| {
            // A command that fails may have a skip record, which only a full rebuild looks for.
            let flow =
                (!is_amendment(entry)).then(|| previous.apply_entry(entry, log).ok()).flatten();
            is_usable = flow.is_some_and(|flow| flow.is_break() || entry.index == *indexes.end());
            Ok(flow.unwrap_or(ControlFlow::Break(())))
        })?;
    }
    if !is_usable && !log.is_abandoned() {
        drop(previous);
        return rebuild_partition(log, options, hash_seed);
    }
    Ok(previous)
}

/// Writes the snapshots that are due within `log`, from a copy of the state that is recomputed
/// here. A full disk fails only the one at its end.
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
            let result = log.archive.write_snapshot(index, &replay.encode_snapshot());
            match index == log.get_last_index() {
                true => result?,
                false => tolerate_full_disk(result.map_err(Into::into))?,
            }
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

    #[test]
    fn ends_a_job_inside_a_long_entry_and_continues_it_to_the_same_state() {
        let (mut log, options) = (TestLog::new(), VenueOptions::default());
        log.append_sweep(3000);
        let (view, expected) = (log.get_history().log, log.apply_entries(&mut ()));

        let mut rebuilt = rebuild_partition(&view, &options, 1).unwrap();

        assert!(rebuilt.replay.ledger.is_paused());
        while rebuilt.replay.ledger.is_paused() {
            rebuilt = continue_rebuild(rebuilt, &view, &options, 1).unwrap();
        }
        assert_eq!(rebuilt.replay.encode_snapshot(), expected.encode_snapshot());
    }
}
