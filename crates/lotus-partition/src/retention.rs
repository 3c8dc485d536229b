//! The process that runs the work for a replica's closed days, in paced background jobs.

use super::Partition;
use crate::history::{ClosedDays, HistoryError, PeriodEnd, list_period_ends};
use crate::journal_copy::{COPY_STEP_INTERVAL, CopyName};
use crate::status::RetentionStatus;
use lotus_runtime::{Context, ExitReason, Job, JobQueue, Outcome, Process, Time};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The delay after a failure that an operator must correct.
const ERROR_DELAY: Duration = Duration::from_secs(2);
/// A step in the archive directory that takes this long is reported as a failure.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(30);
/// A backfill that delays a day is reported as a failure once it has made no progress for this long.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(30);
/// About this many replicas of a node copy their day at once.
const CONCURRENT_COPY_COUNT: u32 = 12;

pub(super) struct Retention {
    partition: Rc<Partition>,
    pub status: RetentionStatus,
    /// The work between two of its steps.
    days: Option<ClosedDays>,
    job: Option<Job<(ClosedDays, Result<(), HistoryError>)>>,
    has_timed_out: bool,
    /// The last [missed expiry](lotus_replication::Group::find_missed_expiry) that caused work.
    handled_expiry: Option<u64>,
    /// The number of entries that awaited a backfill at the start of the work, if any did, and when
    /// that number was first seen.
    backfill_progress: Option<(u64, Time)>,
}

impl Retention {
    pub fn new(partition: Rc<Partition>) -> Self {
        Self {
            partition,
            status: RetentionStatus::default(),
            days: None,
            job: None,
            has_timed_out: false,
            handled_expiry: None,
            backfill_progress: None,
        }
    }

    fn report_error(&mut self, error: String) {
        if self.status.error.is_none() {
            tracing::warn!(partition = %self.partition.id, %error, "cannot archive a closed day; retrying");
        }
        self.status.error = Some(error);
    }

    fn update_backfill_progress(&mut self) {
        let missing_count = self.partition.group.get_status().history.missing_entry_count;
        self.backfill_progress = (self.backfill_progress)
            .filter(|&(old_count, _)| old_count == missing_count)
            .or((missing_count > 0).then(|| (missing_count, self.partition.system.get_time())));
    }

    /// Returns whether a backfill that makes progress can end `error`. Until that has found where a
    /// restored history starts, the replica also examines the linked copies of the old cluster.
    fn awaits_backfill(&self, error: &HistoryError, now: Time) -> bool {
        let is_linked_copy =
            matches!(error, HistoryError::Storage(lotus_journal::Error::WrongIdentity { .. }));
        (error.is_temporary() || is_linked_copy)
            && self.backfill_progress.is_some_and(|(_, time)| now < time + BACKFILL_TIMEOUT)
    }

    /// Returns the work for the closed days, if one is unfinished and the archive holds them all.
    fn find_work(&mut self) -> Option<ClosedDays> {
        let partition = &self.partition;
        // A peer's expiry shows that the current period has closed, which a full disk cannot store.
        let missed_expiry = partition
            .group
            .find_missed_expiry()
            .filter(|index| Some(*index) != self.handled_expiry);
        let boundaries = partition.access_ledger(|ledger| {
            let day = &ledger.trading_day;
            let count = day.boundaries.len() + day.journal_cuts.len();
            let has_work = count > self.status.finished_day_count || missed_expiry.is_some();
            (has_work && !partition.is_generation_due(ledger)).then(|| {
                let mut ends = list_period_ends(ledger);
                let open_end = missed_expiry.and_then(|_| partition.find_open_end(&ends));
                ends.extend(
                    open_end.map(|index| PeriodEnd::create_open(index, day.get_day_number())),
                );
                ends
            })
        })??;
        if partition.group.get_archived_index() < boundaries.last()?.index {
            partition.group.request_archiving();
            return None;
        }
        let (history, options) =
            (partition.capture_history()?, partition.retention_options.clone());
        self.handled_expiry = missed_expiry.or(self.handled_expiry);
        let mut days = ClosedDays::new(
            history,
            boundaries,
            partition.get_copy_name(),
            options,
            partition.options,
        );
        days.lost_gaps = partition.group.list_lost_gaps();
        self.update_backfill_progress();
        Some(days)
    }
}

impl Partition {
    /// Returns the index of the newest archived snapshot after `ends` and the first index.
    fn find_open_end(&self, ends: &[PeriodEnd]) -> Option<u64> {
        let archive = self.group.get_archive();
        let start_index =
            ends.last().map_or(1, |end| end.index).max(archive.get_coverage().first_index);
        let mut snapshots = archive.list_snapshots().into_iter();
        snapshots.rfind(|&index| index > start_index && archive.contains_entry(index))
    }

    pub(crate) fn get_copy_name(&self) -> CopyName {
        CopyName {
            partition: self.id,
            partition_count: self.peers.get_placement().get_group_count() as u16,
            node: self.peers.get_local_node().0,
        }
    }
}

impl Process for Retention {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        if self.job.is_some() {
            self.has_timed_out = true;
            self.report_error(format!(
                "the archive directory has not responded for {EXPORT_TIMEOUT:?}"
            ));
        } else if let Some(mut days) = self.days.take().or_else(|| self.find_work())
            && let Some(queue) = days.get_next_queue()
        {
            self.job =
                Some(context.get_system().spawn_job(queue, context.get_waker(), move || {
                    let result = days.run_step();
                    (days, result)
                }));
            if queue == JobQueue::Export
                && self.partition.retention_options.archive_directory.is_some()
            {
                context.set_timer(context.get_time() + EXPORT_TIMEOUT);
            }
        } else {
            context.set_timer(context.get_time() + POLL_INTERVAL);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let Some(result) = self.job.as_ref().and_then(Job::try_take) else { return Ok(()) };
        let (days, result) = result.map_err(ExitReason::from_error)?;
        self.job = None;
        context.cancel_timer();
        if std::mem::take(&mut self.has_timed_out) {
            self.status.error = None;
        }
        if days.finished_count > self.status.finished_day_count {
            self.status = RetentionStatus { finished_day_count: days.finished_count, error: None };
        }
        let delay = match result {
            Ok(()) => {
                self.days = Some(days);
                // A node with a full disk commits nothing that a faster copy could delay.
                let is_urgent = self.partition.group.find_missed_expiry().is_some();
                COPY_STEP_INTERVAL * if is_urgent { 1 } else { CONCURRENT_COPY_COUNT }
            }
            Err(error) if days.is_fatal(&error) => return Err(self.partition.stop_node(&error)),
            Err(error) => {
                if !self.awaits_backfill(&error, context.get_time()) {
                    self.report_error(error.to_string());
                }
                self.handled_expiry = None;
                ERROR_DELAY
            }
        };
        context.set_timer(context.get_time() + delay);
        Ok(())
    }
}
