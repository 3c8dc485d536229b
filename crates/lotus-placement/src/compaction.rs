//! Replaces the prefix of a control replica's log with a snapshot of the records.
//!
//! The snapshot at an index holds the node's records at some time after it applied that entry.
//! Only committed records exist, so a later state serves as well as the exact one. All replicas use
//! the same indexes, so that a peer can replace a damaged snapshot.

use super::Control;
use super::message::decode_value;
use super::records::RecordList;
use lotus_journal::Archive;
use lotus_replication::Group;
use lotus_runtime::{ExitReason, Job, Waker};

#[derive(Default)]
pub(super) struct Compaction {
    /// The index of the last attempt. One that finds the disk full is not repeated.
    index: u64,
    job: Option<Job<lotus_journal::Result<()>>>,
}

impl Compaction {
    /// Starts the snapshot that is due at or before `applied_index`. A failure stops the node.
    pub fn compact_log(
        &mut self,
        control: &Control,
        group: &Group,
        applied_index: u64,
        waker: Waker,
    ) {
        let state = &control.0;
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.job = None;
            match result {
                Ok(Err(error)) if !error.is_disk_full() => {
                    state.system.stop_node(ExitReason::from_error(error));
                }
                Err(panic) => state.system.stop_node(ExitReason::from_error(panic)),
                Ok(_) => {}
            }
        }
        let index = applied_index - applied_index % state.options.snapshot_interval;
        if self.job.is_some() || index <= self.index {
            return;
        } else if group.get_archived_index() < index {
            return group.request_archiving();
        }
        self.index = index;
        if index > group.get_status().history.first_index {
            let archive = group.get_archive();
            let write = move |bytes: &[u8]| {
                archive.write_snapshot(index, bytes)?;
                archive.set_first_index(index)
            };
            self.job =
                Some(state.get_storage().borrow().export_records(&state.system, waker, write));
        }
    }
}

/// Reads the newest snapshot from `first_index` to `last_index` or, if there is none,
/// about `max_bytes` of entries from `first_index`. Blocks.
pub(super) fn read_archive(
    archive: &Archive,
    (first_index, last_index): (u64, u64),
    after_version: u64,
    max_bytes: usize,
) -> lotus_journal::Result<ArchiveContent> {
    let mut snapshots = archive.list_snapshots().into_iter();
    let Some(index) = snapshots.rfind(|index| (first_index..=last_index).contains(index)) else {
        return archive.read(first_index, max_bytes).map(ArchiveContent::Entries);
    };
    let mut records: RecordList = decode_value(&archive.read_snapshot(index)?).unwrap_or_default();
    records.retain(|(_, record)| record.version > after_version);
    Ok(ArchiveContent::Snapshot(index, records))
}

pub(super) enum ArchiveContent {
    Entries(Vec<lotus_journal::Entry>),
    /// The index of a snapshot, and its records above the requested version.
    Snapshot(u64, RecordList),
}
