//! Confines a defect of the ledger to its partition (`journal/ledger-failures.md`).
//!
//! A *stopped* replica replicates and votes, but neither applies nor serves. Only a failed disk and a
//! log of a newer release end the node.

use crate::Partition;
use crate::history::HistoryError;
use lotus_ledger::ApplyError;
use lotus_runtime::{ExitReason, JobPanic, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// An applier that starts more often within [`START_PERIOD`] stops for that period. Otherwise the
/// restarts would exceed the intensity of the supervisors that it shares with other partitions.
const MAX_START_COUNT: usize = 50;
const START_PERIOD: Duration = Duration::from_secs(5);

/// What outlasts the restarts of a replica's applier.
#[derive(Default)]
pub(crate) struct FailureState {
    /// Why the replica has stopped, and until when. [`Time::MAX`] stands for the node's restart.
    stop: Option<(String, Time)>,
    /// Oldest first.
    start_times: VecDeque<Time>,
}

impl Partition {
    /// Makes the applier's next rebuild, and every later one, stop the replica instead.
    pub(crate) fn record_stop(&self, cause: impl ToString, end_time: Time) {
        let (cause, id) = (cause.to_string(), self.id);
        tracing::error!(partition = %id, cause, "this replica stops applying");
        self.system.record_event("restart", format_args!("Partition {id} stopped"), &cause);
        self.failures.borrow_mut().stop = Some((cause, end_time));
    }

    /// Returns why the replica has stopped, and until when.
    pub(crate) fn find_stop(&self) -> Option<(String, Time)> {
        self.failures.borrow().stop.clone().filter(|stop| self.system.get_time() < stop.1)
    }

    /// Returns whether the replica has stopped applying, after a failure or because its output differs.
    pub fn has_stopped(&self) -> bool {
        self.find_stop().is_some() || self.has_different_output.get()
    }

    pub(crate) fn count_applier_start(&self) {
        let (now, mut failures) = (self.system.get_time(), self.failures.borrow_mut());
        failures.start_times.retain(|&time| now - time < START_PERIOD);
        failures.start_times.push_back(now);
        let start_count = failures.start_times.len();
        drop(failures);
        if start_count > MAX_START_COUNT && self.find_stop().is_none() {
            let cause =
                format!("its processes have failed {start_count} times in {START_PERIOD:?}");
            self.record_stop(cause, now + START_PERIOD);
        }
    }

    /// Returns the value of a job that replayed entries which this replica has already applied, or
    /// `None` if it should be repeated later. The live state is intact even if that replay fails.
    pub(crate) fn unwrap_history_result<T>(
        &self,
        result: Result<Result<T, HistoryError>, JobPanic>,
    ) -> Result<Option<T>, ExitReason> {
        match result.map_err(ExitReason::from_error)? {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.is_temporary() => Ok(None),
            Err(error) if is_ledger_defect(&error) => {
                tracing::error!(partition = %self.id, %error, "a replay of applied entries failed");
                Ok(None)
            }
            Err(error) => Err(self.stop_node(&error)),
        }
    }

    pub(crate) fn stop_node(&self, error: &HistoryError) -> ExitReason {
        let reason = ExitReason::from_error(format_args!("partition {}: {error}", self.id));
        self.system.stop_node(reason.clone());
        reason
    }
}

/// Returns whether `error` concerns only one partition.
pub(crate) fn is_ledger_defect(error: &HistoryError) -> bool {
    matches!(error, HistoryError::Apply(error) if !matches!(error, ApplyError::UnknownRules(_)))
}
