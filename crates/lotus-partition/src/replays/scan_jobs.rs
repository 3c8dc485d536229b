//! Runs the steps of one [`ReportScanner`] as background jobs.

use super::hedging::HEDGE_DELAY;
use crate::Partition;
use crate::history::{
    FoundReports, HistoryError, RETRY_DELAY, ReplayRequest, ReportScanner, StepResults,
};
use crate::state::PartitionState;
use lotus_frames::REPLAY_TIME_PER_REPORT;
use lotus_runtime::{ExitReason, Job, JobQueue, Time};
use lotus_types::SessionId;
use std::collections::BTreeMap;
use std::time::Duration;

/// An unused scanner keeps its copies of the partition's state for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the disk is probed during a job, so that a leader whose disk hangs hands over.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ScanJobs {
    /// Each session's last request that the scanner has not seen yet.
    pub requests: BTreeMap<SessionId, ReplayRequest>,
    /// The time of the first attempt at a step since the last one that succeeded.
    pub first_attempt_time: Option<Time>,
    /// Whether that step took [`HEDGE_DELAY`] or more.
    pub was_overdue: bool,
    /// `None` during a job, and after the idle timeout.
    pub scanner: Option<ReportScanner>,
    job: Option<Job<(ReportScanner, Result<StepResults, HistoryError>)>>,
    results: StepResults,
    next_step_time: Time,
}

impl ScanJobs {
    /// Returns one result of the last step.
    pub fn pop_result(
        &mut self,
        partition: &Partition,
        now: Time,
    ) -> Result<Option<(ReplayRequest, FoundReports)>, ExitReason> {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            let (scanner, result) = result.map_err(ExitReason::from_error)?;
            (self.job, self.scanner, self.next_step_time) = (None, Some(scanner), now);
            match partition.unwrap_history_result(Ok(result))? {
                Some(results) => {
                    let start_time = self.first_attempt_time.take().unwrap_or(now);
                    (self.results, self.was_overdue) = (results, now >= start_time + HEDGE_DELAY);
                }
                None => self.next_step_time += RETRY_DELAY,
            }
        }
        let result = self.results.pop();
        if let Some((_, FoundReports::Reports { chunks, .. })) = &result {
            // The sessions can read these reports and ask again, and so share the next step too.
            let report_count = chunks.iter().map(Vec::len).sum::<usize>() as u32;
            self.next_step_time += REPLAY_TIME_PER_REPORT * (report_count + report_count / 4);
        }
        Ok(result)
    }

    /// Starts a step if one is due, and returns when to call this again.
    pub fn start_due_step(
        &mut self,
        queue: JobQueue,
        state: &PartitionState,
        partition: &Partition,
        now: Time,
    ) -> Option<Time> {
        if self.job.is_some() {
            partition.group.probe_disk();
            return Some(now + PROBE_INTERVAL);
        } else if !self.results.is_empty() {
            return Some(now);
        }
        if self.requests.is_empty() && !self.scanner.as_ref()?.has_requests() {
            if now < self.next_step_time + IDLE_TIMEOUT {
                return Some(self.next_step_time + IDLE_TIMEOUT);
            }
            super::drop_in_background(partition, self.scanner.take());
            return None;
        }
        if now < self.next_step_time {
            return Some(self.next_step_time);
        }
        self.first_attempt_time.get_or_insert(now);
        let Some(mut history) = state.capture_history(partition) else {
            self.next_step_time = now + RETRY_DELAY;
            return Some(self.next_step_time);
        };
        history.retention_boundary =
            history.retention_boundary.max(partition.get_assumed_boundary());
        let mut scanner = self.scanner.take().unwrap_or_default();
        let requests = std::mem::take(&mut self.requests);
        self.job =
            Some(partition.system.spawn_job(queue, partition.applier.get_waker(), move || {
                let result = scanner.run_step(&history, requests.into_values().collect());
                (scanner, result)
            }));
        Some(now + PROBE_INTERVAL)
    }
}
