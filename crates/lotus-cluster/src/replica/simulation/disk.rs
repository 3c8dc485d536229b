//! The durable state of one simulated node.

use lotus_journal::{Entry, HardState, LogPosition, StoredGroup};

use crate::replica::consensus::Write;

/// The default is an empty disk.
#[derive(Clone, Default)]
pub(super) struct Disk {
    pub is_created: bool,
    pub hard_state: HardState,
    /// The entries of the write-ahead log.
    pub entries: Vec<Entry>,
    /// The archived entries, from index 1.
    pub archive: Vec<Entry>,
}

impl Disk {
    pub fn apply_write(&mut self, write: Write) {
        self.hard_state = write.hard_state;
        if write.checkpoint_base.is_some() {
            self.entries.clear();
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(self.entries.partition_point(|entry| entry.index < first.index));
            let previous = self.entries.last().map_or(first.index - 1, |entry| entry.index);
            assert_eq!(previous + 1, first.index, "a write leaves a gap in the log");
        }
        self.entries.extend(write.entries);
    }

    pub fn append_to_archive(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            let next_index = self.archive.len() as u64 + 1;
            assert!(entry.index <= next_index, "index {} leaves a gap in the archive", entry.index);
            if entry.index == next_index {
                self.archive.push(entry);
            }
        }
    }

    pub fn get_archive_end(&self) -> LogPosition {
        self.archive.last().map(Entry::get_position).unwrap_or_default()
    }

    /// Opens the disk as the journal does: the archive wins over the write-ahead log.
    pub fn open_group(&self) -> StoredGroup {
        let base = self.get_archive_end();
        let is_conflict =
            self.entries.iter().any(|entry| entry.index == base.index && entry.term != base.term);
        let tail = self.entries.iter().filter(|entry| entry.index > base.index && !is_conflict);
        let entries: Vec<Entry> = tail.cloned().collect();
        let last = entries.last().map_or(base, Entry::get_position);
        let HardState { term, vote, commit } = self.hard_state;
        let (term, commit) = (term.max(last.term), commit.clamp(base.index, last.index));
        let hard_state = HardState { term, vote, commit };
        StoredGroup { hard_state, base, entries, is_created: self.is_created, is_damaged: false }
    }
}
