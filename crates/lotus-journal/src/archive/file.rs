//! One entries file: a header, then frames of whole consecutive entries.
//!
//! The file that takes appends is *open* and named after its first index. Every other file is
//! *sealed*: complete, and named after its first and last index, so a listing reveals every gap.

use std::ops::{ControlFlow, Range};
use std::path::Path;

use bytes::Bytes;
use lotus_types::prefetch;

use crate::directory::Directory;
use crate::format::{
    CompressionState, FILE_HEADER_SIZE, FRAME_ALIGNMENT, FRAME_HEADER_SIZE, FileKind, FileLabel,
    Frame, FrameCodec, FrameHeader, decompress_entries, encode_entry,
};
use crate::open_file::OpenFile;
use crate::read_window::ReadWindow;
use crate::{Configuration, Entry, Error, GroupId, Result};

/// A frame ends after this many bytes, or after twice as many before their compression.
const FRAME_SIZE: usize = 32 << 10;
/// The CPU follows a longer entry by itself.
const PREFETCH_LINE_COUNT: usize = 32;
/// The `replay_position` of a frame whose entries are compressed.
const COMPRESSED_MARK: u64 = 1;
/// The largest valid index in a file name. It leaves room for arithmetic.
pub(super) const MAX_INDEX: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntriesFile {
    pub first_index: u64,
    /// `first_index - 1` while the file is empty.
    pub last_index: u64,
    /// The offset after the last frame, or `None` if the file is sealed.
    pub open_length: Option<u64>,
}

impl EntriesFile {
    pub fn new(first_index: u64) -> Self {
        let open_length = Some(FILE_HEADER_SIZE as u64);
        Self { first_index, last_index: first_index - 1, open_length }
    }

    /// The name of an open file yields an empty file.
    pub fn parse_name(name: &str) -> Option<Self> {
        let parse_index = |text: &str| text.parse().ok().filter(|i| (1..=MAX_INDEX).contains(i));
        let indexes = name.strip_prefix("entries-")?;
        let file = match indexes.split_once('-') {
            Some((first, last)) => {
                let first_index = parse_index(first)?;
                let last_index = parse_index(last).filter(|index| *index >= first_index)?;
                Self { first_index, last_index, open_length: None }
            }
            None => Self::new(parse_index(indexes)?),
        };
        (file.get_name() == name).then_some(file)
    }

    pub fn get_name(self) -> String {
        match self.open_length {
            Some(_) => format!("entries-{:012}", self.first_index),
            None => format!("entries-{:012}-{:012}", self.first_index, self.last_index),
        }
    }

    pub fn to_sealed(self) -> Self {
        Self { open_length: None, ..self }
    }

    /// Returns whether the file takes the entry at `index` without exceeding `max_length`.
    pub fn accepts_entry(self, index: u64, max_length: u64) -> bool {
        self.last_index + 1 == index && self.open_length.is_some_and(|length| length < max_length)
    }

    pub fn get_label(self, directory: &Directory, group: GroupId) -> FileLabel {
        let identity = directory.identity;
        FileLabel { kind: FileKind::Entries, identity, group, index: self.first_index }
    }

    /// Writes a non-empty prefix of `entries` from `offsets.start` until the file reaches
    /// `offsets.end`, and returns the rest.
    pub fn write_frames<'a>(
        &mut self,
        handle: &OpenFile,
        label: FileLabel,
        offsets: Range<u64>,
        mut entries: &'a [Entry],
    ) -> Result<&'a [Entry]> {
        let (codec, synced_position) = (create_codec(label), self.last_index + 1);
        let (mut offset, mut frame) = (offsets.start, Vec::new());
        loop {
            let position = self.last_index + 1;
            frame.resize(FRAME_HEADER_SIZE, 0);
            let (mut state, mut data_length) = (CompressionState::default(), 0);
            while frame.len() < FRAME_SIZE
                && data_length < 2 * FRAME_SIZE
                && let Some(entry) = entries.split_off_first()
            {
                // The data was last used milliseconds ago, on another core.
                let next_data = entries.first().map_or(&[][..], |next| &next.data);
                next_data.iter().step_by(64).take(PREFETCH_LINE_COUNT).for_each(prefetch);
                encode_entry(entry, &mut state, &mut frame);
                data_length += entry.data.len();
                self.last_index += 1;
            }
            let header =
                FrameHeader { position, synced_position, replay_position: COMPRESSED_MARK };
            codec.seal_frame(&mut frame, offset, header);
            frame.resize(frame.len().next_multiple_of(FRAME_ALIGNMENT), 0);
            handle.write_paced(&frame, offset)?;
            offset += frame.len() as u64;
            self.open_length = Some(offset);
            if entries.is_empty() || offset >= offsets.end {
                return Ok(entries);
            }
        }
    }
}

fn create_codec(label: FileLabel) -> FrameCodec {
    FrameCodec::new(label, label.index)
}

pub(super) fn new_unreadable_entry(path: &Path, index: u64) -> Error {
    Error::new_damage(path, format!("entry {index} is unreadable"))
}

/// Visits the valid frames of `window` from `offset` until `visit` breaks. Callers check continuity.
pub(super) fn visit_frames(
    mut window: ReadWindow,
    label: FileLabel,
    mut offset: u64,
    mut visit: impl FnMut(&Frame) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let codec = create_codec(label);
    while let Some(header) = window.read(offset, FRAME_HEADER_SIZE)? {
        let bytes = match codec.peek_frame_length(header) {
            Some(length) => window.read(offset, length)?,
            None => None,
        };
        offset = match bytes.and_then(|bytes| codec.decode_frame(bytes, offset)) {
            Some(frame) if visit(&frame)?.is_break() => break,
            Some(frame) => frame.get_end_offset(),
            None => offset + FRAME_ALIGNMENT as u64,
        };
    }
    Ok(())
}

/// Returns the entries of a frame, which share one buffer, or `None` unless there are some and they
/// are consecutive from its position.
pub(super) fn decode_entries(frame: &Frame) -> Option<Vec<Entry>> {
    decode_entries_from(frame, 0)
}

/// Like [`decode_entries`], but returns no entry if all precede `first_index`, which is cheaper.
pub(super) fn decode_entries_from(frame: &Frame, first_index: u64) -> Option<Vec<Entry>> {
    let mut entries = parse_entries(frame)?;
    if entries.last()?.index < first_index {
        entries.clear();
    } else if frame.header.replay_position == COMPRESSED_MARK {
        decompress_entries(&mut entries, &mut CompressionState::default())?;
    }
    Some(entries)
}

/// Like [`decode_entries`], but leaves their data as it is stored.
pub(super) fn parse_entries(frame: &Frame) -> Option<Vec<Entry>> {
    let buffer = Bytes::copy_from_slice(frame.payload);
    let (mut input, mut entries) = (&buffer[..], Vec::new());
    for expected_index in frame.header.position..=MAX_INDEX {
        let (index, term, configuration, data): (u64, u64, Configuration, &[u8]);
        ((index, term, configuration, data), input) = postcard::take_from_bytes(input).ok()?;
        if index != expected_index {
            break;
        }
        entries.push(Entry { index, term, configuration, data: buffer.slice_ref(data) });
        if input.is_empty() {
            return Some(entries);
        }
    }
    None
}
