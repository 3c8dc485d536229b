//! Keeps a node's records in its state file.
//!
//! The records include every login, and all nodes save each change at the same moment. So small
//! changes go to a second file, and only large ones rewrite the first (`journal/planned-operations.md`).

use super::message::{decode_value, encode_value};
use super::records::{RecordList, Records};
use lotus_journal::StateFile;
use lotus_runtime::{ExitReason, Job, JobQueue, System, Time, Waker};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The changes are saved alone while they are at most this fraction of the records.
const MAX_CHANGE_DIVISOR: usize = 8;

/// Returns the records of both files, and the highest version in the first. An unreadable file counts
/// as empty, because peers have the records.
fn read_records(file: &StateFile) -> (Records, u64) {
    let get_bytes = |result: lotus_journal::Result<Option<Vec<u8>>>| {
        result.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the control state; it must come from peers");
            None
        })
    };
    let mut records = Records::default();
    records.insert_records(
        &get_bytes(file.read()).and_then(|bytes| decode_value(&bytes)).unwrap_or_default(),
    );
    let base_version = records.get_version();
    let changes: Option<(u64, RecordList)> =
        get_bytes(file.read_changes()).and_then(|bytes| decode_value(&bytes));
    if let Some((_, changes)) = changes.filter(|&(version, _)| version == base_version) {
        records.insert_records(&changes);
    }
    (records, base_version)
}

/// Returns the records that `file` has saved, in order of version. Blocks.
pub fn read_saved_records(file: &StateFile) -> Vec<(String, crate::Record)> {
    read_records(file).0.list_changes(0, usize::MAX, |_, _| 0)
}

fn encode_records(records: &Records) -> bytes::Bytes {
    encode_value(&Vec::from_iter(records.iterate_records()))
}

/// Saves `records`, and returns the new `base_version`. Without one, it rewrites the first file.
fn write_records(
    file: &StateFile,
    records: &Records,
    base_version: Option<u64>,
) -> lotus_journal::Result<u64> {
    let max_count = records.get_record_count() / MAX_CHANGE_DIVISOR;
    if let Some(version) = base_version
        && let changes = Vec::from_iter(records.iterate_changes(version).take(max_count + 1))
        && changes.len() <= max_count
    {
        return file.write_changes(&encode_value(&(version, changes))).map(|()| version);
    }
    file.write(&encode_records(records)).map(|()| records.get_version())
}

pub(super) struct Storage {
    file: StateFile,
    /// What the next write saves. Its job encodes a clone, so the scheduler thread never does.
    records: Records,
    has_unsaved_records: bool,
    /// The highest version in the first file, unless `records` do not continue that file.
    base_version: Option<u64>,
    job: Option<Job<lotus_journal::Result<u64>>>,
    /// When to repeat a write that found the disk full.
    retry_time: Time,
}

impl Storage {
    /// Reads `file`, blocking.
    pub fn load(file: StateFile) -> (Self, Records) {
        let (records, base_version) = read_records(&file);
        let storage = Self {
            file,
            records: records.clone(),
            has_unsaved_records: false,
            base_version: Some(base_version),
            job: None,
            retry_time: Time::MAX,
        };
        (storage, records)
    }

    /// `records` must be a later state of the previous ones.
    pub fn set_records(&mut self, records: &Records) {
        (self.records, self.has_unsaved_records) = (records.clone(), true);
    }

    /// Starts a write that replaces every record.
    pub fn replace_records(&mut self, system: &System, waker: Waker, list: RecordList) {
        (self.records, self.base_version) = Default::default();
        self.records.insert_records(&list);
        self.start_write(system, waker);
    }

    /// The jobs share one queue, so they write in order.
    fn start_write(&mut self, system: &System, waker: Waker) {
        (self.has_unsaved_records, self.retry_time) = (false, Time::MAX);
        let (file, records, base_version) =
            (self.file.clone(), self.records.clone(), self.base_version);
        let write = move || write_records(&file, &records, base_version);
        self.job = Some(system.spawn_job(JobQueue::Write, waker, write));
    }

    pub fn is_saved(&self) -> bool {
        self.job.is_none() && !self.has_unsaved_records
    }

    /// Starts a write if there are unsaved records and none is running. A failure stops the node.
    pub fn save_records(&mut self, system: &System, waker: Waker) {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.job = None;
            match result {
                Ok(Ok(base_version)) => self.base_version = Some(base_version),
                Ok(Err(error)) if error.is_disk_full() => {
                    self.retry_time = system.get_time() + RETRY_DELAY;
                }
                Ok(Err(error)) => system.stop_node(ExitReason::from_error(error)),
                Err(panic) => system.stop_node(ExitReason::from_error(panic)),
            }
        }
        if self.job.is_none() && (self.has_unsaved_records || system.get_time() >= self.retry_time)
        {
            self.start_write(system, waker);
        }
    }

    /// Passes the encoding of all current records to `write`, in a job.
    pub fn export_records(
        &self,
        system: &System,
        waker: Waker,
        write: impl FnOnce(&[u8]) -> lotus_journal::Result<()> + Send + 'static,
    ) -> Job<lotus_journal::Result<()>> {
        let records = self.records.clone();
        system.spawn_job(JobQueue::Write, waker, move || write(&encode_records(&records)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_journal::{ClusterId, Identity, OsFileSystem};

    #[test]
    fn rewrites_the_state_file_only_for_large_changes_and_then_ignores_older_ones() {
        let directory = tempfile::tempdir().unwrap();
        let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: 0 };
        let file = StateFile::new(std::sync::Arc::new(OsFileSystem), directory.path(), identity);
        for (version, key_count, expected_base_version) in
            [(1, 100, 1), (2, 3, 1), (3, 1, 1), (4, 50, 4), (5, 2, 4)]
        {
            let (mut records, base_version) = read_records(&file);
            let record = crate::Record { version, value: vec![version as u8].into() };
            (0..key_count)
                .for_each(|index| records.insert_record(&index.to_string(), record.clone()));
            write_records(&file, &records, Some(base_version)).unwrap();

            let (actual, base_version) = read_records(&file);
            assert_eq!(base_version, expected_base_version);
            assert!(actual.iterate_records().eq(records.iterate_records()));
        }
    }
}
