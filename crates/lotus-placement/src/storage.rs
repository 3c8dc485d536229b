//! Keeps a node's records in its state file.

use super::Record;
use super::message::{decode_value, encode_value};
use super::records::RecordList;
use lotus_journal::StateFile;
use lotus_runtime::{ExitReason, Job, JobQueue, System, Time, Waker};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Storage {
    file: StateFile,
    /// The jobs' own copy of the records, so that the scheduler thread never encodes them all.
    saved_records: Arc<Mutex<BTreeMap<String, Record>>>,
    unsaved_records: Vec<Arc<RecordList>>,
    job: Option<Job<lotus_journal::Result<()>>>,
    /// When to repeat a write that found the disk full.
    retry_time: Time,
}

impl Storage {
    /// Reads `file`, blocking. An unreadable file counts as empty, because peers have the records.
    pub fn load(file: StateFile) -> (Self, RecordList) {
        let bytes = file.read().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the control state; it must come from peers");
            None
        });
        let records: RecordList = bytes.and_then(|bytes| decode_value(&bytes)).unwrap_or_default();
        let saved_records = Arc::new(Mutex::new(records.iter().cloned().collect()));
        (
            Self {
                file,
                saved_records,
                unsaved_records: Vec::new(),
                job: None,
                retry_time: Time::MAX,
            },
            records,
        )
    }

    pub fn add_records(&mut self, records: Arc<RecordList>) {
        self.unsaved_records.push(records);
    }

    pub fn is_saved(&self) -> bool {
        self.job.is_none() && self.unsaved_records.is_empty()
    }

    /// Starts a write if there are unsaved records and none is running. A failure stops the node.
    pub fn save_records(&mut self, system: &System, waker: Waker) {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.job = None;
            match result {
                Ok(Ok(())) => {}
                Ok(Err(error)) if error.is_disk_full() => {
                    self.retry_time = system.get_time() + RETRY_DELAY;
                }
                Ok(Err(error)) => system.stop_node(ExitReason::from_error(error)),
                Err(panic) => system.stop_node(ExitReason::from_error(panic)),
            }
        }
        let is_due = !self.unsaved_records.is_empty() || system.get_time() >= self.retry_time;
        if self.job.is_none() && is_due {
            self.retry_time = Time::MAX;
            let (file, new_records) =
                (self.file.clone(), std::mem::take(&mut self.unsaved_records));
            self.job = Some(
                self.spawn_write(system, waker, new_records, move |records| file.write(records)),
            );
        }
    }

    /// Passes the encoding of all current records to `write`, in a job.
    pub fn export_records(
        &self,
        system: &System,
        waker: Waker,
        write: impl FnOnce(&[u8]) -> lotus_journal::Result<()> + Send + 'static,
    ) -> Job<lotus_journal::Result<()>> {
        self.spawn_write(system, waker, self.unsaved_records.clone(), write)
    }

    /// The jobs share one queue, so each finds the records of those before it.
    fn spawn_write(
        &self,
        system: &System,
        waker: Waker,
        new_records: Vec<Arc<RecordList>>,
        write: impl FnOnce(&[u8]) -> lotus_journal::Result<()> + Send + 'static,
    ) -> Job<lotus_journal::Result<()>> {
        let saved_records = self.saved_records.clone();
        system.spawn_job(JobQueue::Write, waker, move || {
            let mut records = saved_records.lock().unwrap_or_else(PoisonError::into_inner);
            records.extend(new_records.iter().flat_map(|list| list.iter().cloned()));
            write(&encode_value(&Vec::from_iter(records.iter())))
        })
    }
}
