//! Keeps the [`VenueDays`] in a file of each node, so that they survive a restart of all nodes.
//!
//! Days open and end without a quorum of the control group, so its records cannot hold them.

use lotus_journal::StateFile;
use lotus_ledger::encoding::append_encoded;
use lotus_runtime::{ExitReason, Job, JobQueue, System, Time, Waker};
use lotus_transport::{Peers, VenueDays};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct DayUpdater {
    file: StateFile,
    previous_days: VenueDays,
    stored_days: VenueDays,
    write_job: Option<Job<lotus_journal::Result<VenueDays>>>,
    retry_time: Time,
}

impl DayUpdater {
    /// Merges the stored days into those of `peers`, blocking. Peers replace an unreadable file.
    pub fn load_days(file: StateFile, peers: &Peers) -> Self {
        let bytes = file.read_venue_days().unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring the stored venue days");
            None
        });
        let stored = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        // Every partition starts with day 1 open.
        let days = stored.unwrap_or(VenueDays::from_opened_day(1));
        peers.record_days(days);
        Self {
            file,
            previous_days: days,
            stored_days: days,
            write_job: None,
            retry_time: Time::ZERO,
        }
    }

    /// Stores `days` if they are new. Returns whether they have changed since the last call.
    /// A failed write stops the node, unless the disk is full.
    pub fn update_days(&mut self, days: VenueDays, system: &System) -> bool {
        if let Some(result) = self.write_job.as_ref().and_then(Job::try_take) {
            self.write_job = None;
            match result {
                Ok(Ok(written_days)) => self.stored_days = written_days,
                Ok(Err(error)) if error.is_disk_full() => {
                    self.retry_time = system.get_time() + RETRY_DELAY;
                }
                Ok(Err(error)) => system.stop_node(ExitReason::from_error(error)),
                Err(panic) => system.stop_node(ExitReason::from_error(panic)),
            }
        }
        if days != self.stored_days
            && self.write_job.is_none()
            && system.get_time() >= self.retry_time
        {
            let (file, mut bytes) = (self.file.clone(), Vec::new());
            append_encoded(&mut bytes, &days);
            let write = move || file.write_venue_days(&bytes).map(|()| days);
            self.write_job = Some(system.spawn_job(JobQueue::Write, Waker::noop(), write));
        }
        std::mem::replace(&mut self.previous_days, days) != days
    }
}
