//! One archive file: a header, then frames of whole consecutive entries.

use std::ops::Range;
use std::path::Path;

use crate::directory::Directory;
use crate::format::{
    FILE_HEADER_SIZE, FRAME_ALIGNMENT, FRAME_HEADER_SIZE, FileKind, FileLabel, Frame, FrameCodec,
    FrameHeader, decode_file, decode_value, encode_value,
};
use crate::{Entry, Error, GroupId, LogPosition, Result};

/// A frame ends after this many bytes. It is also the distance between two index points, so a
/// read decodes at most about twice this much before its first entry.
const FRAME_SIZE: usize = 32 << 10;

/// Names a file. Numbers are consecutive from 1, so that a listing reveals a missing file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileId {
    pub number: u64,
    pub first_index: u64,
}

impl FileId {
    pub fn parse_name(name: &str) -> Option<Self> {
        let (number, first_index) = name.strip_prefix("entries-")?.split_once('-')?;
        let id = Self { number: number.parse().ok()?, first_index: first_index.parse().ok()? };
        (id.first_index > 0 && id.get_name() == name).then_some(id)
    }

    pub fn get_name(self) -> String {
        format!("entries-{:06}-{:012}", self.number, self.first_index)
    }

    pub fn get_label(self, directory: &Directory, group: GroupId) -> FileLabel {
        let identity = directory.identity;
        FileLabel { kind: FileKind::Entries, identity, group, index: self.first_index }
    }

    pub fn get_codec(self, directory: &Directory, group: GroupId) -> FrameCodec {
        FrameCodec::new(self.get_label(directory, group), self.number)
    }
}

/// A sparse index of the intact prefix of a file.
#[derive(Clone, Debug)]
pub(super) struct FileIndex {
    pub id: FileId,
    /// The first entry index and the file offset of some frames, including the first.
    points: Vec<(u64, u64)>,
    pub next_index: u64,
    pub end_offset: u64,
}

impl FileIndex {
    pub fn new(id: FileId) -> Self {
        let end_offset = FILE_HEADER_SIZE as u64;
        Self { id, points: Vec::new(), next_index: id.first_index, end_offset }
    }

    fn add_frame(&mut self, offsets: Range<u64>, next_index: u64) {
        if self.points.last().is_none_or(|(_, offset)| offsets.start - offset >= FRAME_SIZE as u64)
        {
            self.points.push((self.next_index, offsets.start));
        }
        (self.next_index, self.end_offset) = (next_index, offsets.end);
    }

    /// Returns the offsets of whole frames that start with or before the entry at `index`, and
    /// span about `byte_count` bytes, but at least that entry. Empty if the index lacks it.
    pub fn find_range(&self, index: u64, byte_count: u64) -> Range<u64> {
        if index >= self.next_index {
            return 0..0;
        }
        let point_count = self.points.partition_point(|(first_index, _)| *first_index <= index);
        let start = self.points[point_count - 1].1;
        let mut later_offsets = self.points[point_count..].iter().map(|(_, offset)| *offset);
        start..later_offsets.find(|offset| offset - start >= byte_count).unwrap_or(self.end_offset)
    }

    /// Fills `frame` with a prefix of `entries` and padding, for the file offset `offset`. Returns
    /// the number of entries in it.
    pub fn encode_frame(
        &mut self,
        codec: FrameCodec,
        entries: &[Entry],
        synced_position: u64,
        offset: u64,
        frame: &mut Vec<u8>,
    ) -> usize {
        frame.resize(FRAME_HEADER_SIZE, 0);
        let mut entry_count = 0;
        while entry_count < entries.len() && frame.len() < FRAME_SIZE {
            encode_value(&entries[entry_count], frame);
            entry_count += 1;
        }
        let header = FrameHeader { position: self.next_index, synced_position, replay_position: 0 };
        codec.seal_frame(frame, offset, header);
        frame.resize(frame.len().next_multiple_of(FRAME_ALIGNMENT), 0);
        self.add_frame(offset..offset + frame.len() as u64, self.next_index + entry_count as u64);
        entry_count
    }
}

pub(super) fn new_unreadable_entry(path: &Path, index: u64) -> Error {
    Error::new_damage(path, format!("entry {index} is unreadable"))
}

/// Returns the entries of a frame, or `None` unless they are consecutive from its position.
pub(super) fn decode_entries(frame: &Frame) -> Option<Vec<Entry>> {
    let mut input = frame.payload;
    let mut entries = Vec::new();
    let mut next_index = frame.header.position;
    while !input.is_empty() {
        entries
            .push(decode_value(&mut input).ok().filter(|entry: &Entry| entry.index == next_index)?);
        next_index = next_index.checked_add(1)?;
    }
    Some(entries)
}

/// The result of verifying a whole file.
pub(super) struct FileScan {
    pub index: FileIndex,
    /// The last entry of the intact prefix.
    pub last_position: Option<LogPosition>,
    /// Evidence within the file that synced entries follow the intact prefix.
    pub damage: Option<Error>,
}

pub(super) fn scan_file(directory: &Directory, group: GroupId, id: FileId) -> Result<FileScan> {
    let mut scan = FileScan { index: FileIndex::new(id), last_position: None, damage: None };
    let path = directory.path.join(id.get_name());
    let result = directory.read_file(&id.get_name()).and_then(|bytes| {
        decode_file(&bytes, id.get_label(directory, group), &path)?;
        for frame in id.get_codec(directory, group).scan_frames(&bytes, 0) {
            let next_index = scan.index.next_index;
            let entries = (frame.header.position == next_index).then(|| decode_entries(&frame));
            if let Some(last) = entries.flatten().as_deref().and_then(<[Entry]>::last) {
                scan.index.add_frame(frame.offset..frame.get_end_offset(), last.index + 1);
                scan.last_position = Some(last.get_position());
            } else if frame.header.synced_position > next_index {
                return Err(new_unreadable_entry(&path, next_index));
            }
        }
        Ok(())
    });
    match result {
        Err(error) if !error.is_damage() => return Err(error),
        result => scan.damage = result.err(),
    }
    Ok(scan)
}
