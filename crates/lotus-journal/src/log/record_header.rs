//! Encodes the entries of a record, and states what the log must know without decoding them.

use std::collections::BTreeMap;
use std::ops::Range;

use super::manifest::Manifest;
use crate::format::{CompressionState, encode_entry};
use crate::types::assert_consecutive;
use crate::{Entry, GroupId, HardState, LogPosition};

#[derive(Clone, Copy)]
pub(crate) struct RecordHeader {
    pub group: GroupId,
    pub hard_state: Option<HardState>,
    /// `None` for an append.
    pub checkpoint_base: Option<LogPosition>,
    pub entry_count: u64,
    first_index: Option<u64>,
    /// The length of the entries' data before its compression.
    pub data_length: usize,
}

impl RecordHeader {
    /// Panics unless `entries` are consecutive, and follow any `checkpoint_base`.
    pub fn new<'a>(
        group: GroupId,
        hard_state: Option<HardState>,
        checkpoint_base: Option<LogPosition>,
        mut entries: impl ExactSizeIterator<Item = &'a Entry> + Clone,
    ) -> Self {
        assert_consecutive(entries.clone());
        let data_length = entries.clone().map(|entry| entry.data.len()).sum();
        let (entry_count, first_index) = (entries.len() as u64, entries.next().map(|it| it.index));
        if let Some((base, index)) = checkpoint_base.zip(first_index) {
            assert_eq!(index, base.index + 1, "group {group}: entries do not follow {base:?}");
        }
        Self { group, hard_state, checkpoint_base, entry_count, first_index, data_length }
    }
}

/// Compresses the records of one shard's groups. Every record that it encodes must reach the log.
#[derive(Default)]
pub(crate) struct RecordEncoder(BTreeMap<GroupId, Box<CompressionState>>);

impl RecordEncoder {
    /// Appends the part of a record that follows its header.
    pub fn encode_entries<'a>(
        &mut self,
        header: &RecordHeader,
        entries: impl Iterator<Item = &'a Entry>,
        output: &mut Vec<u8>,
    ) {
        let state = self.0.entry(header.group).or_default();
        if header.checkpoint_base.is_some() {
            **state = CompressionState::default();
        }
        for entry in entries {
            state.prefetch_slots(&entry.data);
            encode_entry(entry, state, output);
        }
    }
}

/// For each group, the indexes at which its next append may start.
#[derive(Clone)]
pub(crate) struct AppendIndexes(BTreeMap<GroupId, Range<u64>>);

impl AppendIndexes {
    pub fn new(manifest: &Manifest) -> Self {
        let ranges = manifest.groups.iter().map(|(group, stored)| {
            (*group, stored.base.index + 1..stored.get_last_position().index + 2)
        });
        Self(ranges.collect())
    }

    /// Panics, and changes nothing, if the record would leave a gap or precede the last checkpoint.
    pub fn add_record(&mut self, header: &RecordHeader) {
        let &RecordHeader { group, entry_count, .. } = header;
        if let Some(base) = header.checkpoint_base {
            self.0.insert(group, base.index + 1..base.index + entry_count + 2);
        } else if let Some(first_index) = header.first_index {
            let indexes = self.0.entry(group).or_insert(1..2);
            assert!(
                indexes.contains(&first_index),
                "group {group}: an append starts at index {first_index}, outside {indexes:?}"
            );
            indexes.end = first_index + entry_count + 1;
        }
    }
}
