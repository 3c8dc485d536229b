//! Starts the background job that writes a snapshot when one is due.

use super::Partition;
use crate::history::{HistoryError, LogView, RETRY_DELAY, SnapshotSchedule, write_due_snapshots};
use lotus_ledger::Ledger;
use lotus_runtime::{Job, JobQueue, Outcome, Time};

pub(super) enum Snapshotter {
    Idle(SnapshotSchedule),
    /// A snapshot is due at or before this index. The job waits for the archive and for the time.
    Due(u64, Time),
    Writing(Job<Result<SnapshotSchedule, HistoryError>>),
}

impl Snapshotter {
    pub fn poll(&mut self, ledger: &Ledger, partition: &Partition) -> Outcome {
        if partition.is_generation_due(ledger) {
            return Ok(());
        }
        match self {
            Self::Idle(schedule) if schedule.is_due(ledger) => {
                // Few bytes can have caused the work, and those would not be archived soon.
                partition.group.request_archiving();
                *self = Self::Due(ledger.applied_index + u64::from(ledger.is_paused()), Time::ZERO);
            }
            Self::Due(index, time)
                if partition.group.get_archived_index().min(ledger.applied_index) >= *index
                    && partition.system.get_time() >= *time =>
            {
                let log = LogView::start_capture(&partition.group, *index);
                let amendments = ledger.get_amendments();
                let (options, hash_seed) = (partition.options, partition.hash_seed);
                let write = move || write_due_snapshots(&log, &amendments, &options, hash_seed);
                let waker = partition.applier.get_waker();
                *self = Self::Writing(partition.system.spawn_job(JobQueue::Compute, waker, write));
            }
            Self::Writing(job) => {
                if let Some(result) = job.try_take() {
                    let retry =
                        Self::Due(ledger.applied_index, partition.system.get_time() + RETRY_DELAY);
                    *self = partition.unwrap_history_result(result)?.map_or(retry, Self::Idle);
                }
            }
            Self::Idle(_) | Self::Due(..) => {}
        }
        Ok(())
    }
}
