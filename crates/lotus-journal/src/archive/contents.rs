//! The in-memory list of an archive's files.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::file::EntriesFile;
use crate::{Configuration, Entry, LogPosition, LossRecord};

/// The last entry of an archive, without its data. The default belongs to an empty archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveEnd {
    /// The entry's term and index.
    pub position: LogPosition,
    /// The entry's configuration.
    pub configuration: Configuration,
}

impl From<&Entry> for ArchiveEnd {
    fn from(entry: &Entry) -> Self {
        Self { position: entry.get_position(), configuration: entry.configuration }
    }
}

/// Which part of its group's history an archive holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The first retained entry. If it is above 1, the history starts with the snapshot there.
    pub first_index: u64,
    /// The indexes whose entries or snapshots must come from a peer, in ascending order.
    pub gaps: Vec<RangeInclusive<u64>>,
    /// Whether [`Archive::isolate_damage`](super::Archive::isolate_damage) has work to do.
    pub has_damage: bool,
}

impl Default for Coverage {
    fn default() -> Self {
        Self { first_index: 1, gaps: Vec::new(), has_damage: false }
    }
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    /// The entries up to this index are no longer retained.
    pub expired_index: u64,
    /// Not empty, ascending and disjoint. Only the last may be open.
    pub files: Vec<EntriesFile>,
    pub end: ArchiveEnd,
    /// The entries from this index to `end` have its term and configuration. Not stored.
    pub uniform_start_index: Option<u64>,
    pub snapshots: BTreeSet<u64>,
    /// The newest intact snapshot that was beyond `end` when the store was opened or received it.
    pub detached_snapshot: Option<ArchiveEnd>,
    /// Snapshots that failed a read. Their files stay until they are replaced.
    pub damaged_snapshots: BTreeSet<u64>,
    /// The first indexes of the files that failed a read.
    pub damaged_files: BTreeSet<u64>,
    /// The gaps that no peer can fill. Not stored.
    pub lost_gaps: Vec<RangeInclusive<u64>>,
    pub loss_records: Vec<LossRecord>,
    pub markers: std::collections::BTreeMap<super::MarkerKind, Vec<u128>>,
}

impl Contents {
    /// Returns the first file that ends at or after `index`.
    pub fn find_next_file(&self, index: u64) -> Option<EntriesFile> {
        self.files.get(self.files.partition_point(|file| file.last_index < index)).copied()
    }

    pub fn find_file(&self, index: u64) -> Option<EntriesFile> {
        self.find_next_file(index).filter(|file| file.first_index <= index)
    }

    /// Moves `end` to the last of the consecutive `entries`.
    pub fn advance_end(&mut self, entries: &[Entry]) {
        for entry in entries {
            let position = LogPosition { index: self.end.position.index + 1, ..self.end.position };
            let expected = ArchiveEnd { position, ..self.end };
            self.end = entry.into();
            let start_index = self.uniform_start_index.filter(|_| self.end == expected);
            self.uniform_start_index = start_index.or(Some(entry.index));
        }
    }

    /// If the entry at `index` needs no read, returns it without its data, and an index from which
    /// all entries up to it have its term.
    pub fn find_uniform_entry(&self, index: u64) -> Option<(Entry, u64)> {
        let ArchiveEnd { position: LogPosition { term, .. }, configuration } = self.end;
        let start_index = self.uniform_start_index.filter(|&start| start <= index)?;
        self.find_file(index)?;
        Some((Entry { index, term, configuration, data: Default::default() }, start_index))
    }

    /// Returns the highest index of a snapshot, damaged or not.
    pub fn find_last_snapshot(&self) -> Option<u64> {
        self.snapshots.last().max(self.damaged_snapshots.last()).copied()
    }

    /// Adds `file`, or replaces the file with the same first index.
    pub fn insert_file(&mut self, file: EntriesFile) {
        match self.files.binary_search_by_key(&file.first_index, |file| file.first_index) {
            Ok(slot) => self.files[slot] = file,
            Err(slot) => self.files.insert(slot, file),
        }
    }

    pub fn list_entry_gaps(&self) -> Vec<RangeInclusive<u64>> {
        let end_index = self.end.position.index + 1;
        let ranges = self.files.iter().map(|file| (file.first_index, file.last_index));
        let (mut gaps, mut next_index) = (Vec::new(), self.expired_index + 1);
        for (first_index, last_index) in ranges.chain([(end_index, end_index)]) {
            if first_index > next_index {
                gaps.push(next_index..=first_index - 1);
            }
            next_index = next_index.max(last_index + 1);
        }
        gaps
    }

    pub fn get_coverage(&self) -> Coverage {
        let (first_index, mut gaps) = (self.expired_index + 1, self.list_entry_gaps());
        let mut missing_snapshots = self.damaged_snapshots.clone();
        if first_index > 1 && !self.snapshots.contains(&first_index) {
            missing_snapshots.insert(first_index);
        }
        missing_snapshots.retain(|&index| index >= first_index && self.find_file(index).is_some());
        gaps.extend(missing_snapshots.into_iter().map(|index| index..=index));
        gaps.sort_by_key(|gap| *gap.start());
        Coverage { first_index, gaps, has_damage: !self.damaged_files.is_empty() }
    }
}
