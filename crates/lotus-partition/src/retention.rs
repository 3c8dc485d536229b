//! The process that runs the work for a replica's closed days, in paced background jobs.

mod boundary;
mod coordinator;

pub(super) use coordinator::RetentionCoordinator;

use super::Partition;
use crate::history::{ClosedDays, HistoryError, RetentionGoal, list_period_ends};
use crate::journal_copy::{COPY_STEP_INTERVAL, CopyName};
use crate::status::RetentionStatus;
use lotus_frames::RetentionReport;
use lotus_journal::DiskLevel;
use lotus_runtime::{Context, ExitReason, Job, JobQueue, Outcome, Process, Time};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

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
    /// The work for a newer goal, which replaces that of `job` when its step ends.
    next_days: Option<ClosedDays>,
    job: Option<Job<(ClosedDays, Result<(), HistoryError>)>>,
    has_timed_out: bool,
    /// Whether it waits for `ERROR_DELAY` to pass.
    is_delayed: bool,
    /// The goal of the work that was started last, unless that has failed.
    started_goal: Option<RetentionGoal>,
    /// See [`RetentionReport::verified_index`].
    verified_index: u64,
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
            next_days: None,
            job: None,
            has_timed_out: false,
            is_delayed: false,
            started_goal: None,
            verified_index: 0,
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

    /// Returns the time between the last step of `days` and the next.
    fn get_pause(&self, days: &ClosedDays) -> Duration {
        match days.needs_pause {
            false => Duration::ZERO,
            // No order waits for this disk, and only the removal of a day can free it.
            true if self.partition.group.get_disk_level() >= DiskLevel::Critical => {
                COPY_STEP_INTERVAL
            }
            true => COPY_STEP_INTERVAL * CONCURRENT_COPY_COUNT,
        }
    }

    /// Starts the work for `goal`, which must be that of the present ledger. It replaces the work
    /// for an earlier goal, so that an expired day is removed before later ones are read back.
    fn start_work(&mut self, goal: &RetentionGoal, context: &mut Context<Self>) {
        let partition = &self.partition;
        let latest_goal = self.next_days.as_ref().map(|days| &days.goal);
        if self.is_delayed || latest_goal.or(self.started_goal.as_ref()) == Some(goal) {
            return;
        }
        let Some(ends) = partition.access_ledger(list_period_ends) else {
            return;
        };
        if ends.last().is_some_and(|end| partition.group.get_archived_index() < end.index) {
            return partition.group.request_archiving();
        } else if ends.is_empty() && goal.peer_first_index.is_none() {
            return;
        }
        let Some(history) = partition.capture_history() else { return };
        let (name, directory) = (partition.get_copy_name(), partition.archive_directory.clone());
        let days = ClosedDays::new(history, ends, name, directory, goal.clone(), partition.options);
        if self.job.is_some() {
            self.next_days = Some(days);
        } else {
            self.replace_work(days, context);
        }
    }

    fn replace_work(&mut self, mut days: ClosedDays, context: &mut Context<Self>) {
        let previous_goal = self.started_goal.replace(days.goal.clone());
        let has_same_entries = days.goal.peer_first_index.is_none()
            && previous_goal.is_some_and(|goal| goal.lost_gaps == days.goal.lost_gaps);
        if let Some(previous) = self.days.take().filter(|_| has_same_entries) {
            days.continue_copy(previous);
        }
        // Only the copies that await their expiry stay verified.
        self.verified_index =
            if has_same_entries { self.verified_index.min(days.goal.due_boundary) } else { 0 };
        days.verified_index = self.verified_index;
        self.days = Some(days);
        self.update_backfill_progress();
        context.set_timer(context.get_time());
    }
}

impl Partition {
    /// Records what the replica at `node` has reported.
    pub fn handle_retention_report(&self, node: lotus_types::NodeId, report: RetentionReport) {
        let _ = self.retention_coordinator.call(|process, _| process.reports.insert(node, report));
    }

    /// Records that an operator has resumed without `nodes`. A session's replay then skips the reports
    /// that only those may retain, so that it can trade. Nothing is removed for that.
    pub fn excuse_nodes(&self, nodes: lotus_transport::NodeSet) {
        let _ = self.retention_coordinator.call(|process, _| process.excused_nodes = nodes);
    }

    pub(crate) fn get_assumed_boundary(&self) -> u64 {
        self.retention_coordinator.call(|process, _| process.assumed_boundary).unwrap_or(0)
    }

    pub(crate) fn get_retention_status(&self) -> RetentionStatus {
        let mut status =
            self.retention.call(|process, _| process.status.clone()).unwrap_or_default();
        status.error = status.error.or_else(|| {
            self.retention_coordinator.call(|process, _| process.error.clone()).ok()?
        });
        status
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

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        if self.job.is_some() {
            self.has_timed_out = true;
            self.report_error(format!(
                "the archive directory has not responded for {EXPORT_TIMEOUT:?}"
            ));
        } else if let Some(mut days) = self.days.take()
            && let Some(queue) = days.get_next_queue()
        {
            self.job =
                Some(context.get_system().spawn_job(queue, context.get_waker(), move || {
                    let result = days.run_step();
                    (days, result)
                }));
            if queue == JobQueue::Export && self.partition.archive_directory.is_some() {
                context.set_timer(context.get_time() + EXPORT_TIMEOUT);
            }
        }
        self.is_delayed = false;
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
        self.verified_index = days.verified_index;
        // A day that awaits its expiry is not finished.
        if days.finished_count > self.status.finished_day_count
            && days.verified_index <= days.goal.boundary
        {
            self.status = RetentionStatus { finished_day_count: days.finished_count, error: None };
        }
        let next_days = self.next_days.take();
        let error = match result {
            Ok(()) => {
                let delay = self.get_pause(&days);
                self.days = days.get_next_queue().map(|_| days);
                if self.days.is_some() {
                    context.set_timer(context.get_time() + delay);
                } else {
                    self.status.error = None;
                }
                if let Some(days) = next_days {
                    self.replace_work(days, context);
                }
                return Ok(());
            }
            Err(error) if days.is_fatal(&error) => return Err(self.partition.stop_node(&error)),
            Err(error) => error,
        };
        if !self.awaits_backfill(&error, context.get_time()) {
            self.report_error(error.to_string());
        }
        (self.started_goal, self.is_delayed) = (None, true);
        context.set_timer(context.get_time() + ERROR_DELAY);
        Ok(())
    }
}
