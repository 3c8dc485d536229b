//! The byte formats of every file. The parsers accept arbitrary bytes and never panic.
//!
//! A file is a [file header](encode_file_header) followed by either frames (log segments and
//! archive files) or one checksummed body (the manifest and snapshots). Integers are
//! little-endian; checksums are CRC-32C; payloads use `postcard`. A segment's body is the file's
//! length in 8 bytes, and its frames start at the second block.
//!
//! | Offset | Size | File header field |
//! |---|---|---|
//! | 0 | 8 | `LOTUSMAN`, `LOTUSWAL`, `LOTUSARC`, `LOTUSSNP` or `LOTUSSTA` |
//! | 8 | 2 | format version |
//! | 10 | 16 | cluster id |
//! | 26 | 2 | node id |
//! | 28 | 2 | group, or 0 |
//! | 30 | 8 | first index or snapshot index, or 0 |
//! | 38 | 8 | body length |
//! | 46 | 4 | body checksum |
//! | 50 | 4 | length of the [trailer](crate::SnapshotOrigin) at the end of a snapshot's body, or 0 |
//! | 54 | 6 | zero |
//! | 60 | 4 | checksum of the first 60 bytes |
//!
//! | Offset | Size | Frame field |
//! |---|---|---|
//! | 0 | 4 | checksum of the rest, XOR the checksum that the file header has with version 1, XOR the frame's offset / 64 |
//! | 4 | 4 | payload length |
//! | 8 | 8 | segment number, or the first index of an entries file |
//! | 16 | 8 | position of the payload |
//! | 24 | 8 | synced position: everything before it was synced before this frame was written |
//! | 32 | 8 | replay position: recovery needs nothing before it. In an archive, 1 if the entries are compressed |
//!
//! The log's payloads form one stream of records, each with a group, a kind, an optional hard state
//! and entries. From format 3 on, no frame of a segment crosses a 512-byte sector boundary, and
//! a write may end with a parity frame (`format/parity.rs`). An archive's
//! payloads are whole entries. From format 4 on, the data of entries is [compressed](CompressionState):
//! in an archive frame by frame, and in the log from a group's first record or checkpoint on.

mod compression;
mod parity;
mod sectors;

use std::borrow::Cow;
use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::CrcAlgorithm;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::compression::CompressionState;
pub use self::sectors::PADDING_BYTE;
pub(crate) use self::sectors::{SECTOR_SIZE, compute_framed_length, compute_payload_capacity};
use crate::{
    ClusterId, Configuration, Entry, Error, GroupId, HardState, Identity, LogPosition, Result,
};

/// The version of all formats in this module. Files of every earlier version are read too.
pub const FORMAT_VERSION: u16 = 4;
/// Size of a file header.
pub const FILE_HEADER_SIZE: usize = 64;
/// Size of a frame header.
pub const FRAME_HEADER_SIZE: usize = 40;
/// Frames start at multiples of this file offset.
pub const FRAME_ALIGNMENT: usize = 64;

/// The type of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// The state of all groups when the store was last opened.
    Manifest,
    /// A segment of the write-ahead log.
    Segment,
    /// Committed entries of one group.
    Entries,
    /// An application snapshot.
    Snapshot,
    /// A [`StateFile`](crate::StateFile).
    State,
}

impl FileKind {
    fn get_magic(self) -> &'static [u8; 8] {
        match self {
            Self::Manifest => b"LOTUSMAN",
            Self::Segment => b"LOTUSWAL",
            Self::Entries => b"LOTUSARC",
            Self::Snapshot => b"LOTUSSNP",
            Self::State => b"LOTUSSTA",
        }
    }
}

/// Everything that a file header states about its file. A reader knows what to expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileLabel {
    /// The type of the file.
    pub kind: FileKind,
    /// The owner of the file.
    pub identity: Identity,
    /// The group of an archive file or snapshot; otherwise 0.
    pub group: GroupId,
    /// The first index of an archive file, or the index of a snapshot; otherwise 0.
    pub index: u64,
}

impl FileLabel {
    /// Returns the label of a file that belongs to no group.
    pub fn new(kind: FileKind, identity: Identity) -> Self {
        Self { kind, identity, group: GroupId(0), index: 0 }
    }
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Returns the incremental form of the checksum.
pub(crate) fn create_digest() -> crc_fast::Digest {
    crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi)
}

/// What a file header states about the file's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodySummary {
    /// The length in bytes.
    pub length: u64,
    /// The CRC-32C.
    pub checksum: u32,
    /// How many of the last bytes are a snapshot's trailer.
    pub trailer_length: u32,
}

impl BodySummary {
    /// Describes the body that consists of `contents` and then `trailer`.
    pub(crate) fn compute(contents: &[u8], trailer: &[u8]) -> Self {
        let mut digest = create_digest();
        digest.update(contents);
        digest.update(trailer);
        Self {
            length: (contents.len() + trailer.len()) as u64,
            checksum: digest.finalize() as u32,
            trailer_length: u32::try_from(trailer.len()).expect("trailer is under 4 GiB"),
        }
    }
}

/// Encodes the header of a file whose body is `body`; a file of frames has an empty body.
pub fn encode_file_header(label: FileLabel, body: &[u8]) -> [u8; FILE_HEADER_SIZE] {
    encode_summary_header(label, BodySummary::compute(body, &[]))
}

pub(crate) fn encode_summary_header(label: FileLabel, body: BodySummary) -> [u8; FILE_HEADER_SIZE] {
    encode_header(FORMAT_VERSION, label, body)
}

fn encode_header(version: u16, label: FileLabel, body: BodySummary) -> [u8; FILE_HEADER_SIZE] {
    let mut header = [0; FILE_HEADER_SIZE];
    let mut output = &mut header[..];
    output.put_slice(label.kind.get_magic());
    output.put_u16_le(version);
    output.put_slice(&label.identity.cluster_id.0);
    output.put_u16_le(label.identity.node_id);
    output.put_u16_le(label.group.0);
    output.put_u64_le(label.index);
    output.put_u64_le(body.length);
    output.put_u32_le(body.checksum);
    output.put_u32_le(body.trailer_length);
    let (fields, checksum) = header.split_at_mut(FILE_HEADER_SIZE - 4);
    checksum.copy_from_slice(&compute_checksum(fields).to_le_bytes());
    header
}

/// Verifies the header at the start of `bytes` against `expected`, and returns the verified body.
/// `path` is used in errors.
pub fn decode_file<'a>(bytes: &'a [u8], expected: FileLabel, path: &Path) -> Result<&'a [u8]> {
    let BodySummary { length, checksum, .. } = decode_file_header(bytes, expected, path)?;
    let rest = &bytes[FILE_HEADER_SIZE..];
    let body = usize::try_from(length).ok().and_then(|length| rest.get(..length));
    body.filter(|body| compute_checksum(body) == checksum).ok_or_else(|| new_body_damage(path))
}

/// Returns the format version in the header at the start of `bytes`, if that matches `expected`.
pub(crate) fn decode_file_version(bytes: &[u8], expected: FileLabel) -> Option<u16> {
    decode_file_header(bytes, expected, Path::new("")).ok()?;
    Some((&bytes[8..]).get_u16_le())
}

pub(crate) fn new_body_damage(path: &Path) -> Error {
    Error::new_damage(path, "the file body is truncated or has a wrong checksum")
}

/// Verifies the header at the start of `bytes` against `expected`.
pub(crate) fn decode_file_header(
    bytes: &[u8],
    expected: FileLabel,
    path: &Path,
) -> Result<BodySummary> {
    let new_damage = |detail| Error::new_damage(path, detail);
    let header =
        bytes.get(..FILE_HEADER_SIZE).ok_or_else(|| new_damage("the file header is truncated"))?;
    let (mut fields, mut checksum) = header.split_at(FILE_HEADER_SIZE - 4);
    if compute_checksum(fields) != checksum.get_u32_le() {
        return Err(new_damage("the file header has a wrong checksum"));
    }
    let magic = fields.get_u64().to_be_bytes();
    let version = fields.get_u16_le();
    if !(1..=FORMAT_VERSION).contains(&version) {
        let path = path.to_owned();
        return Err(Error::UnsupportedVersion { path, expected: FORMAT_VERSION, actual: version });
    }
    let cluster_id = ClusterId(fields.get_u128().to_be_bytes());
    let actual = Identity { cluster_id, node_id: fields.get_u16_le() };
    if actual != expected.identity {
        let path = path.to_owned();
        return Err(Error::WrongIdentity { path, expected: expected.identity, actual });
    }
    let contents = (&magic, GroupId(fields.get_u16_le()), fields.get_u64_le());
    if contents != (expected.kind.get_magic(), expected.group, expected.index) {
        return Err(new_damage("the file header does not match the file name"));
    }
    let (length, checksum, trailer_length) =
        (fields.get_u64_le(), fields.get_u32_le(), fields.get_u32_le());
    if u64::from(trailer_length) > length {
        return Err(new_damage("the file header states a trailer that is longer than the body"));
    }
    Ok(BodySummary { length, checksum, trailer_length })
}

/// The fields of a frame. Positions are stream offsets in the log and entry indexes in an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameHeader {
    /// Position of the start of the payload.
    pub position: u64,
    /// Everything before this position was synced before the frame was written, so a gap before
    /// it is damage and not a torn tail.
    pub synced_position: u64,
    /// Replay needs nothing before this position, which is the start of a record. In an archive, 1
    /// if the entries are compressed.
    pub replay_position: u64,
}

/// A frame with a valid checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// File offset of the frame.
    pub offset: u64,
    /// The fields.
    pub header: FrameHeader,
    /// The payload.
    pub payload: &'a [u8],
}

impl Frame<'_> {
    /// Returns the file offset at which the next frame may start.
    pub fn get_end_offset(&self) -> u64 {
        self.offset
            + (FRAME_HEADER_SIZE + self.payload.len()).next_multiple_of(FRAME_ALIGNMENT) as u64
    }
}

/// Encodes and finds the frames of one file. A checksum covers the file's label, its generation
/// and the frame's offset, so stale and misdirected frames are invalid.
#[derive(Clone, Copy, Debug)]
pub struct FrameCodec {
    label_checksum: u32,
    generation: u64,
}

impl FrameCodec {
    /// Returns the codec for the file with this label and a positive `generation`.
    pub fn new(label: FileLabel, generation: u64) -> Self {
        // Always version 1, so that a frame is valid whichever release created its file.
        let header = encode_header(1, label, BodySummary::compute(&[], &[]));
        Self { label_checksum: compute_checksum(&header[..FILE_HEADER_SIZE - 4]), generation }
    }

    fn compute_frame_checksum(&self, frame: &[u8], offset: u64) -> u32 {
        let slot = (offset / FRAME_ALIGNMENT as u64) as u32;
        compute_checksum(&frame[4..]) ^ self.label_checksum ^ slot
    }

    /// Fills in the first [`FRAME_HEADER_SIZE`] bytes of `frame`; the rest is its payload.
    pub fn seal_frame(&self, frame: &mut [u8], offset: u64, header: FrameHeader) {
        assert!(
            offset.is_multiple_of(FRAME_ALIGNMENT as u64),
            "frame offset {offset} is unaligned"
        );
        let length =
            u32::try_from(frame.len() - FRAME_HEADER_SIZE).expect("payload is under 4 GiB");
        let mut output = &mut frame[4..];
        output.put_u32_le(length);
        output.put_u64_le(self.generation);
        output.put_u64_le(header.position);
        output.put_u64_le(header.synced_position);
        output.put_u64_le(header.replay_position);
        let checksum = self.compute_frame_checksum(frame, offset);
        frame[..4].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Returns the unverified length of the frame that `bytes` start with, if it has this generation.
    pub(crate) fn peek_frame_length(&self, bytes: &[u8]) -> Option<usize> {
        let mut fields = bytes.get(4..FRAME_HEADER_SIZE)?;
        let length = FRAME_HEADER_SIZE.checked_add(fields.get_u32_le() as usize);
        length.filter(|_| fields.get_u64_le() == self.generation)
    }

    pub(crate) fn decode_frame<'a>(&self, bytes: &'a [u8], offset: u64) -> Option<Frame<'a>> {
        let frame = bytes.get(..self.peek_frame_length(bytes)?)?;
        let (checksum, mut fields) = ((&frame[..4]).get_u32_le(), &frame[16..]);
        let header = FrameHeader {
            position: fields.get_u64_le(),
            synced_position: fields.get_u64_le(),
            replay_position: fields.get_u64_le(),
        };
        let payload = &frame[FRAME_HEADER_SIZE..];
        (self.compute_frame_checksum(frame, offset) == checksum).then_some(Frame {
            offset,
            header,
            payload,
        })
    }

    /// Returns the generation with which the first frame of the file `bytes` was written.
    pub(crate) fn find_generation(label: FileLabel, bytes: &[u8]) -> Option<u64> {
        let mut slots = bytes.chunks_exact(FRAME_ALIGNMENT).enumerate().skip(2);
        let is_padding =
            |slot: &[u8]| slot == [0; FRAME_ALIGNMENT] || slot == [PADDING_BYTE; FRAME_ALIGNMENT];
        let (index, slot) = slots.find(|(_, slot)| !is_padding(slot))?;
        let (generation, offset) = ((&slot[8..]).get_u64_le(), index * FRAME_ALIGNMENT);
        Self::new(label, generation).decode_frame(&bytes[offset..], offset as u64)?;
        Some(generation)
    }

    /// Returns whether nothing in the file `bytes` shows that its last valid frame had no successor.
    pub(crate) fn reaches_end(self, bytes: &[u8]) -> bool {
        const BLOCK_SIZE: usize = 4096;
        let end = self.scan_frames(bytes, 0).last().map_or(1, |frame| frame.get_end_offset());
        [FRAME_ALIGNMENT, BLOCK_SIZE].into_iter().any(|alignment| {
            let rest = bytes.get((end as usize).next_multiple_of(alignment)..).unwrap_or_default();
            self.peek_frame_length(rest).unwrap_or(FRAME_HEADER_SIZE) > rest.len()
        })
    }

    /// Returns every valid frame in `bytes`, which start at the aligned file offset `offset`.
    /// Padding, stale frames and damaged frames are skipped; callers check continuity.
    pub fn scan_frames(self, bytes: &[u8], offset: u64) -> impl Iterator<Item = Frame<'_>> {
        let mut cursor = 0;
        std::iter::from_fn(move || {
            while cursor < bytes.len() {
                let frame = self.decode_frame(&bytes[cursor..], offset + cursor as u64);
                let length = FRAME_HEADER_SIZE + frame.map_or(0, |frame| frame.payload.len());
                cursor += length.next_multiple_of(FRAME_ALIGNMENT);
                if frame.is_some() {
                    return frame;
                }
            }
            None
        })
    }
}

/// How a [`Record`] relates to the earlier records of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    /// Continues the group's previous record.
    Append,
    /// Continues the group's state in the manifest.
    FirstAppend,
    /// Replaces everything earlier. The entries follow this position, which is archived.
    Checkpoint(LogPosition),
    /// An `Append` whose compression continues that of the group's previous record. Formats 1 to 3
    /// have only the kinds above, and later ones only those from here on.
    CompressedAppend,
    /// A `FirstAppend` whose compression starts anew.
    CompressedFirstAppend,
    /// A `Checkpoint` whose compression starts anew.
    CompressedCheckpoint(LogPosition),
}

impl RecordKind {
    /// Returns the kind that the record has once its entries are decompressed.
    pub fn to_decompressed(self) -> Self {
        match self {
            Self::CompressedAppend => Self::Append,
            Self::CompressedFirstAppend => Self::FirstAppend,
            Self::CompressedCheckpoint(base) => Self::Checkpoint(base),
            _ => self,
        }
    }
}

/// The atomic unit of the log's byte stream. It may span frames and segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<'a> {
    /// The group that wrote the record.
    pub group: GroupId,
    /// What the record continues or replaces.
    pub kind: RecordKind,
    /// The new hard state, if it changed.
    pub hard_state: Option<HardState>,
    /// Consecutive entries, which supersede those from the first one's index on.
    pub entries: Cow<'a, [Entry]>,
}

/// Appends the encoding of a [`Record`] with these fields, without collecting its `entries`.
/// It compresses their data with `state`, so `kind` must be a compressed one.
pub fn encode_record<'a>(
    (group, kind): (GroupId, RecordKind),
    hard_state: Option<HardState>,
    entries: impl ExactSizeIterator<Item = &'a Entry>,
    state: &mut CompressionState,
    output: &mut Vec<u8>,
) {
    encode_record_header(group, kind, hard_state, entries.len() as u64, output);
    entries.for_each(|entry| encode_entry(entry, state, output));
}

/// Appends the part of a [`Record`] that precedes its `count` entries.
pub(crate) fn encode_record_header(
    group: GroupId,
    kind: RecordKind,
    hard_state: Option<HardState>,
    count: u64,
    output: &mut Vec<u8>,
) {
    match (kind, hard_state) {
        (RecordKind::CompressedAppend, Some(HardState { term, vote, commit })) => {
            append_varints(&[group.0.into(), 3, 1, term, vote, commit, count], output)
        }
        _ => encode_value(&(group, kind, hard_state, count), output),
    }
}

/// Appends the encoding of `entry` with compressed data.
pub(crate) fn encode_entry(entry: &Entry, state: &mut CompressionState, output: &mut Vec<u8>) {
    let &Entry { index, term, configuration, ref data } = entry;
    let Configuration { voters, nonvoters, forced_range } = configuration;
    // `postcard` accepts a varint with high zero bytes, so the length can overwrite its upper bound.
    let max_length = CompressionState::get_max_length(data.len()) as u64;
    match (u64::try_from(voters), nonvoters, u64::try_from(forced_range.0)) {
        (Ok(voters), 0, Ok(range)) => {
            append_varints(&[index, term, voters, 0, range, max_length], output)
        }
        _ => encode_value(&(index, term, configuration, max_length), output),
    }
    let start = output.len();
    state.compress_data(data, output);
    let mut length = output.len() - start;
    for byte in &mut output[start - 1 - max_length.ilog2() as usize / 7..start] {
        *byte = *byte & 0x80 | length as u8 & 0x7f;
        length >>= 7;
    }
    assert_eq!(length, 0, "entry {index} exceeds max_length {max_length}");
}

/// Replaces the compressed data of `entries` with slices of one buffer. Returns `None` if it is
/// malformed.
pub fn decompress_entries(entries: &mut [Entry], state: &mut CompressionState) -> Option<()> {
    let stored_length: usize = entries.iter().map(|entry| entry.data.len()).sum();
    let (mut buffer, mut ends) = (Vec::with_capacity(3 * stored_length), Vec::new());
    for entry in &*entries {
        state.decompress_data(&entry.data, &mut buffer)?;
        ends.push(buffer.len());
    }
    let (buffer, mut start) = (Bytes::from(buffer.into_boxed_slice()), 0);
    for (entry, end) in entries.iter_mut().zip(ends) {
        entry.data = buffer.slice(std::mem::replace(&mut start, end)..end);
    }
    Some(())
}

/// Equals `encode_value` for each of `values`. One copy of the loop saves cache misses.
#[inline(never)]
fn append_varints(values: &[u64], output: &mut Vec<u8>) {
    for mut value in values.iter().copied() {
        while value >= 0x80 {
            output.push(value as u8 | 0x80);
            value >>= 7;
        }
        output.push(value as u8);
    }
}

/// Appends the encoding of `value` to `output`.
pub fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    lotus_types::append_encoded(output, value);
}

/// Decodes a value from the front of `input` and, on success, advances it.
pub fn decode_value<T: DeserializeOwned>(input: &mut &[u8]) -> postcard::Result<T> {
    let (value, rest) = postcard::take_from_bytes(input)?;
    *input = rest;
    Ok(value)
}
