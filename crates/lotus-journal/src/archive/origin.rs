//! What a snapshot records about the entries that it replaces.

use serde::{Deserialize, Serialize};

use crate::format::{compute_checksum, encode_value};
use crate::{ArchiveEnd, Configuration, Entry, LogPosition};

/// The terms of consecutive committed entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTable {
    /// The index of the first entry. It is above 1 if earlier terms were never recorded.
    pub first_index: u64,
    /// The last entry of each term, in ascending order. The next term starts after it.
    pub term_ends: Vec<LogPosition>,
}

impl TermTable {
    /// Returns the term of the entry at `index`, if the table covers it.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        let end = self.term_ends.iter().find(|end| end.index >= index)?;
        (index >= self.first_index).then_some(end.term)
    }

    /// Extends the table to `position`. Every entry between its end and that has the term of `position`.
    pub fn append_position(&mut self, position: LogPosition) {
        self.term_ends.pop_if(|end| end.term == position.term);
        self.term_ends.push(position);
    }

    /// Returns the part that starts at `first_index`, with at most `max_term_count` terms.
    pub fn select_from(&self, first_index: u64, max_term_count: usize) -> Self {
        let term_ends = self.term_ends.iter().copied().filter(|end| end.index >= first_index);
        Self {
            first_index: first_index.max(self.first_index),
            term_ends: term_ends.take(max_term_count).collect(),
        }
    }
}

/// Identifies the history whose state a snapshot holds. It is stored as the snapshot's trailer: a
/// CRC-32C, so that it can be read without the state, and the `postcard` encoding. Snapshots of
/// formats 1 to 3 have none, and yield the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOrigin {
    /// The configuration of the snapshot's last entry.
    pub configuration: Configuration,
    /// The terms up to that entry.
    pub terms: TermTable,
}

impl SnapshotOrigin {
    /// Returns the last entry, if it is known.
    pub fn get_end(&self) -> Option<ArchiveEnd> {
        let position = *self.terms.term_ends.last()?;
        Some(ArchiveEnd { position, configuration: self.configuration })
    }

    /// Returns the last entry of the snapshot at `index`. If that is not recorded, its term is 0 and
    /// its configuration is unknown.
    pub fn get_end_at(&self, index: u64) -> ArchiveEnd {
        let position = LogPosition { term: 0, index };
        let end = self.get_end().filter(|end| end.position.index == index);
        end.unwrap_or(ArchiveEnd { position, ..ArchiveEnd::default() })
    }

    /// Adds `entry`. Unless it follows the last one, the table starts again with it.
    pub fn append_entry(&mut self, entry: &Entry) {
        if self.get_end().is_none_or(|end| end.position.index != entry.index - 1) {
            self.terms = TermTable { first_index: entry.index, term_ends: Vec::new() };
        }
        self.terms.append_position(entry.get_position());
        self.configuration = entry.configuration;
    }

    /// Returns the trailer of a snapshot, which is empty if nothing is known.
    pub fn encode_trailer(&self) -> Vec<u8> {
        if self.terms.term_ends.is_empty() {
            return Vec::new();
        }
        let mut bytes = Vec::new();
        encode_value(self, &mut bytes);
        [&compute_checksum(&bytes).to_le_bytes()[..], &bytes].concat()
    }

    /// Returns `None` if `trailer` is corrupt.
    pub fn decode_trailer(trailer: &[u8]) -> Option<Self> {
        if trailer.is_empty() {
            return Some(Self::default());
        }
        let (checksum, bytes) = trailer.split_first_chunk()?;
        let is_intact = compute_checksum(bytes).to_le_bytes() == *checksum;
        is_intact.then(|| postcard::from_bytes(bytes).ok())?
    }
}
