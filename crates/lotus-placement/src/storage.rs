//! Keeps a node's records in its state file.
//!
//! The records include every login, and all nodes save each change at the same moment. So small
//! changes go to a second file, and only large ones rewrite the first (`journal/planned-operations.md`).

use super::Record;
use super::message::{decode_value, encode_value};
use super::records::RecordList;
use lotus_journal::StateFile;
use lotus_runtime::{ExitReason, Job, JobQueue, System, Time, Waker};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The changes are saved alone while they are at most this fraction of the records.
const MAX_CHANGE_DIVISOR: usize = 8;

/// The jobs' own copy of the records, so that the scheduler thread never encodes them all.
struct SavedRecords {
    records: BTreeMap<String, Record>,
    /// The highest version in the state file.
    base_version: u64,
    /// The records that the state file lacks.
    changes: BTreeMap<String, Record>,
}

impl SavedRecords {
    /// An unreadable file counts as empty, because peers have the records.
    fn read(file: &StateFile) -> Self {
        let get_bytes = |result: lotus_journal::Result<Option<Vec<u8>>>| {
            result.unwrap_or_else(|error| {
                tracing::error!(%error, "cannot read the control state; it must come from peers");
                None
            })
        };
        let records: RecordList =
            get_bytes(file.read()).and_then(|bytes| decode_value(&bytes)).unwrap_or_default();
        let records = BTreeMap::from_iter(records);
        let base_version = find_highest_version(&records);
        let mut saved = Self { records, base_version, changes: BTreeMap::new() };
        let changes: Option<(u64, RecordList)> =
            get_bytes(file.read_changes()).and_then(|bytes| decode_value(&bytes));
        if let Some((_, changes)) = changes.filter(|&(version, _)| version == base_version) {
            saved.insert_records(&changes);
        }
        saved
    }

    fn insert_records(&mut self, records: &RecordList) {
        self.records.extend(records.iter().cloned());
        self.changes.extend(records.iter().cloned());
    }

    fn encode_records(&self) -> bytes::Bytes {
        encode_value(&Vec::from_iter(&self.records))
    }

    fn write(&mut self, file: &StateFile) -> lotus_journal::Result<()> {
        if self.changes.len() <= self.records.len() / MAX_CHANGE_DIVISOR {
            let changes = (self.base_version, Vec::from_iter(&self.changes));
            return file.write_changes(&encode_value(&changes));
        }
        file.write(&self.encode_records())?;
        self.base_version = find_highest_version(&self.records);
        self.changes.clear();
        Ok(())
    }
}

fn find_highest_version(records: &BTreeMap<String, Record>) -> u64 {
    records.values().map(|record| record.version).max().unwrap_or(0)
}

pub(super) struct Storage {
    file: StateFile,
    saved_records: Arc<Mutex<SavedRecords>>,
    unsaved_records: Vec<Arc<RecordList>>,
    job: Option<Job<lotus_journal::Result<()>>>,
    /// When to repeat a write that found the disk full.
    retry_time: Time,
}

impl Storage {
    /// Reads `file`, blocking.
    pub fn load(file: StateFile) -> (Self, RecordList) {
        let saved = SavedRecords::read(&file);
        let records = RecordList::from_iter(saved.records.clone());
        let saved_records = Arc::new(Mutex::new(saved));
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

    /// Starts a write that replaces every record.
    pub fn replace_records(&mut self, system: &System, waker: Waker, records: RecordList) {
        let file = self.file.clone();
        self.unsaved_records.clear();
        self.job = Some(self.spawn_write(system, waker, Vec::new(), move |saved| {
            (saved.records, saved.changes) = Default::default();
            saved.insert_records(&records);
            saved.write(&file)
        }));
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
            self.job =
                Some(self.spawn_write(system, waker, new_records, move |saved| saved.write(&file)));
        }
    }

    /// Passes the encoding of all current records to `write`, in a job.
    pub fn export_records(
        &self,
        system: &System,
        waker: Waker,
        write: impl FnOnce(&[u8]) -> lotus_journal::Result<()> + Send + 'static,
    ) -> Job<lotus_journal::Result<()>> {
        let new_records = self.unsaved_records.clone();
        self.spawn_write(system, waker, new_records, |saved| write(&saved.encode_records()))
    }

    /// The jobs share one queue, so each finds the records of those before it.
    fn spawn_write(
        &self,
        system: &System,
        waker: Waker,
        new_records: Vec<Arc<RecordList>>,
        write: impl FnOnce(&mut SavedRecords) -> lotus_journal::Result<()> + Send + 'static,
    ) -> Job<lotus_journal::Result<()>> {
        let saved_records = self.saved_records.clone();
        system.spawn_job(JobQueue::Write, waker, move || {
            let mut saved = saved_records.lock().unwrap_or_else(PoisonError::into_inner);
            new_records.iter().for_each(|records| saved.insert_records(records));
            write(&mut saved)
        })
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
        let file = StateFile::new(Arc::new(OsFileSystem), directory.path(), identity);
        for (version, key_count, expected_base_version) in
            [(1, 100, 1), (2, 3, 1), (3, 1, 1), (4, 50, 4), (5, 2, 4)]
        {
            let mut saved = SavedRecords::read(&file);
            let record = Record { version, value: vec![version as u8].into() };
            saved.insert_records(
                &(0..key_count).map(|index| (index.to_string(), record.clone())).collect(),
            );
            saved.write(&file).unwrap();

            let actual = SavedRecords::read(&file);
            assert_eq!(
                (actual.base_version, actual.records),
                (expected_base_version, saved.records)
            );
        }
    }
}
