//! The application's changes that wait for a quorum of the control group.
//!
//! A node keeps them in a file and sends them with each [`StateAnswer`](super::synchronization),
//! so they survive its restart and reach every node that synchronizes with it. They must commute.

use super::Control;
use super::message::{decode_value, encode_value};
use super::mirror::{Request, Update};
use lotus_journal::StateFile;
use lotus_runtime::{ExitReason, Job, JobQueue, System, Waker};
use std::collections::BTreeSet;

pub(super) struct PendingValues {
    /// `None` on a mirror, which has its own copy and removes a value once it has the record itself.
    file: Option<StateFile>,
    pub values: BTreeSet<Vec<u8>>,
    is_saved: bool,
    job: Option<Job<lotus_journal::Result<()>>>,
}

impl PendingValues {
    /// Reads `file`, blocking. An unreadable one counts as empty, because no value was confirmed.
    pub fn load(file: StateFile) -> Self {
        let bytes = file.read_pending_values().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the pending changes; they must come from peers");
            None
        });
        let values = bytes.and_then(|bytes| decode_value(&bytes)).unwrap_or_default();
        Self::new(values, Some(file))
    }

    pub fn new(values: BTreeSet<Vec<u8>>, file: Option<StateFile>) -> Self {
        Self { file, values, is_saved: true, job: None }
    }

    /// Returns whether `value` is new.
    pub fn insert_value(&mut self, value: Vec<u8>) -> bool {
        let is_new = self.values.insert(value);
        self.is_saved &= !is_new;
        is_new
    }

    /// Starts a write if the file is out of date and none is running. The next call repeats one that
    /// found the disk full, and any other failure stops the node.
    pub fn save_values(&mut self, system: &System, waker: Waker) {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.job = None;
            match result {
                Ok(Ok(())) => {}
                Ok(Err(error)) if error.is_disk_full() => return self.is_saved = false,
                Ok(Err(error)) => return system.stop_node(ExitReason::from_error(error)),
                Err(panic) => return system.stop_node(ExitReason::from_error(panic)),
            }
        }
        if let Some(file) = &self.file
            && self.job.is_none()
            && !std::mem::replace(&mut self.is_saved, true)
        {
            let (file, bytes) = (file.clone(), encode_value(&self.values));
            let write = move || file.write_pending_values(&bytes);
            self.job = Some(system.spawn_job(JobQueue::Write, waker, write));
        }
    }
}

impl Control {
    /// Adds `value` to the changes that the application has yet to commit.
    pub fn add_pending_value(&self, value: Vec<u8>) {
        if self.0.pending_values.borrow_mut().insert_value(value.clone()) {
            match &self.0.main_shard {
                Some(main_shard) => main_shard.send_request(Request::PendingValue(value)),
                None => self.send_update(&Update::PendingValue(value)),
            }
        }
        self.0.address.wake();
    }

    /// Calls `is_pending` for each such value, including those of peers, and removes the others.
    pub fn retain_pending_values(&self, mut is_pending: impl FnMut(&[u8]) -> bool) {
        let PendingValues { values, is_saved, .. } = &mut *self.0.pending_values.borrow_mut();
        let previous_count = values.len();
        values.retain(|value| is_pending(value));
        *is_saved &= values.len() == previous_count;
    }
}
