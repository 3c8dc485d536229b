//! Segment files: allocation, recycling and syncing. Everything here blocks.
//!
//! A segment's generation is in its name, and becomes durable before a frame is written with it.
//! Generations only increase, so the frames left from a file's earlier use are invalid. Segments
//! are recycled oldest first, so the generations in use are consecutive. A segment's body states
//! the length of the file, because a truncated stream would otherwise pass for a torn tail.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use super::end_marker::EndMarker;
use crate::directory::Directory;
use crate::error::IoContext;
use crate::format::{
    FileKind, FileLabel, FrameCodec, PADDING_BYTE, decode_file, encode_file_header,
};
use crate::open_file::OpenFile;
use crate::throttle::{PIECE_SIZE, Throttle};
use crate::{Durability, Error, OpenMode, Result, StoreOptions};

/// Segments that a store starts with: three for what replay needs, and one spare.
pub(crate) const INITIAL_SEGMENT_COUNT: usize = 4;
/// The default length of a segment of format 1, which has no body.
const FORMAT_1_SEGMENT_SIZE: u64 = 16 << 20;

const SEGMENT_PREFIX: &str = "segment-";

pub(crate) fn get_segment_name(generation: u64) -> String {
    format!("{SEGMENT_PREFIX}{generation:012}")
}

pub(crate) fn list_generations(directory: &Directory) -> Result<Vec<u64>> {
    directory.list_numbers(SEGMENT_PREFIX)
}

pub(crate) fn get_segment_label(directory: &Directory) -> FileLabel {
    FileLabel::new(FileKind::Segment, directory.identity)
}

/// Verifies the header and the length of the segment whose contents are `bytes`. Returns whether it
/// may be truncated: it has format 1, an unexpected length, and records up to its end.
pub(crate) fn verify_segment(
    directory: &Directory,
    generation: u64,
    bytes: &[u8],
    configured_size: u64,
) -> Result<bool> {
    let (label, length) = (get_segment_label(directory), bytes.len() as u64);
    let path = directory.path.join(get_segment_name(generation));
    match decode_file(bytes, label, &path)?.try_into().map(u64::from_le_bytes) {
        Ok(expected) if expected == length => Ok(false),
        Ok(expected) => {
            let detail = format!("the file has {length} bytes, but was created with {expected}");
            Err(Error::new_damage(&path, detail))
        }
        Err(_) => Ok(![FORMAT_1_SEGMENT_SIZE, configured_size].contains(&length)
            && FrameCodec::new(label, generation).reaches_end(bytes)),
    }
}

/// A segment that is ready for writes.
pub(crate) struct Segment {
    pub generation: u64,
    pub file: Arc<OpenFile>,
    pub codec: FrameCodec,
}

/// Prepares the segments of one log directory.
#[derive(Clone)]
pub(crate) struct SegmentFactory {
    pub directory: Directory,
    pub options: StoreOptions,
}

impl SegmentFactory {
    /// Returns the file header and the body of a segment of `size` bytes.
    fn encode_header(&self, size: u64) -> Vec<u8> {
        let body = size.to_le_bytes();
        [&encode_file_header(get_segment_label(&self.directory), &body)[..], &body].concat()
    }

    /// Writes a valid segment without space for frames. It holds the name of `generation` until
    /// [`prepare_initial_segments`](Self::prepare_initial_segments) replaces it atomically.
    pub fn write_placeholder(&self, generation: u64) -> Result<()> {
        self.write_padding(generation, self.options.block_size as u64, None)
    }

    /// Writes a whole segment of padding. A synchronous write to an extent that is merely allocated
    /// would also have to commit the file system's metadata.
    fn allocate_segment(&self, generation: u64, throttle: Option<Throttle>) -> Result<Segment> {
        self.write_padding(generation, self.options.segment_size, throttle)?;
        self.open_segment(generation)
    }

    fn write_padding(
        &self,
        generation: u64,
        size: u64,
        mut throttle: Option<Throttle>,
    ) -> Result<()> {
        let (header, size) = (self.encode_header(size), size as usize);
        let padding = vec![PADDING_BYTE; size.min(PIECE_SIZE)];
        let pieces = (0..size).step_by(padding.len()).map(|offset| {
            if let Some(throttle) = throttle.as_mut().filter(|_| offset > 0) {
                throttle.complete_piece();
            }
            &padding[offset.max(header.len()) - offset..padding.len().min(size - offset)]
        });
        self.directory
            .write_file(&get_segment_name(generation), [&header[..]].into_iter().chain(pieces))
    }

    /// Gives an obsolete segment's file a new generation.
    fn recycle_segment(&self, segment: Segment, generation: u64) -> Result<Segment> {
        let name = get_segment_name(generation);
        self.directory.rename_file(&get_segment_name(segment.generation), &name)?;
        let file = segment.file.with_path(self.directory.path.join(name));
        Ok(self.create_segment(file, generation))
    }

    fn open_segment(&self, generation: u64) -> Result<Segment> {
        let mode = match self.options.durability {
            Durability::Synced => OpenMode::Direct,
            Durability::Written => OpenMode::Write,
        };
        let file = self.directory.open_file(&get_segment_name(generation), mode)?;
        Ok(self.create_segment(file, generation))
    }

    fn create_segment(&self, file: OpenFile, generation: u64) -> Segment {
        let codec = FrameCodec::new(get_segment_label(&self.directory), generation);
        Segment { generation, file: Arc::new(file), codec }
    }

    /// Returns the segments from `first_generation`, once a durable manifest has made all
    /// earlier ones obsolete.
    pub fn prepare_initial_segments(
        &self,
        first_generation: u64,
        quarantine_generation: u64,
    ) -> Result<Vec<Segment>> {
        let (mut segments, header) = (Vec::new(), self.encode_header(self.options.segment_size));
        for old_generation in list_generations(&self.directory)? {
            let name = get_segment_name(old_generation);
            if old_generation < quarantine_generation {
                self.directory.quarantine_file(&name)?;
            } else if old_generation < first_generation {
                let file = self.directory.open_file(&name, OpenMode::Read)?;
                let codec = FrameCodec::new(get_segment_label(&self.directory), old_generation);
                if segments.len() < INITIAL_SEGMENT_COUNT
                    && file.get_length()? == self.options.segment_size
                    && file.read_range(0, header.len() as u64)? == header
                    && !codec.has_corrupt_sector(&file.read_range(0, self.options.segment_size)?)
                {
                    let generation = first_generation + segments.len() as u64;
                    segments.push(
                        self.recycle_segment(self.open_segment(old_generation)?, generation)?,
                    );
                } else {
                    self.directory.remove_file(&name)?;
                }
            }
        }
        while segments.len() < INITIAL_SEGMENT_COUNT {
            let generation = first_generation + segments.len() as u64;
            segments.push(self.allocate_segment(generation, Some(Throttle::new()))?);
        }
        Ok(segments)
    }
}

/// Background work that yields spare segments, or none if the disk is full.
pub(crate) struct PrepareTask {
    pub factory: SegmentFactory,
    pub end_marker: EndMarker,
    pub first_generation: u64,
    /// The segments to recycle, oldest first. If there are none, one is allocated.
    pub obsolete_segments: Vec<Segment>,
}

impl PrepareTask {
    pub fn run(self) -> Result<Vec<Segment>> {
        let end_marker = self.end_marker.clone();
        let segments = self.prepare_segments()?;
        if let Some(last) = segments.last() {
            end_marker.record_generation(last.generation)?;
        }
        Ok(segments)
    }

    fn prepare_segments(self) -> Result<Vec<Segment>> {
        if self.obsolete_segments.is_empty() {
            return match self.factory.allocate_segment(self.first_generation, None) {
                Err(error) if error.is_disk_full() => Ok(Vec::new()),
                result => Ok(vec![result?]),
            };
        }
        (self.obsolete_segments.into_iter().zip(self.first_generation..))
            .map(|(segment, generation)| self.factory.recycle_segment(segment, generation))
            .collect()
    }
}

/// Background work that syncs what was written, with [`Durability::Written`].
pub(crate) struct SyncTask {
    pub ranges: Vec<(Arc<OpenFile>, Range<u64>)>,
    /// Whether an earlier task of this log has failed, after which a sync succeeds without writing
    /// the lost pages. Held while a task runs.
    pub has_failed: Arc<Mutex<bool>>,
}

impl SyncTask {
    pub fn run(self) -> Result<()> {
        let mut has_failed = self.has_failed.lock().unwrap_or_else(PoisonError::into_inner);
        for (file, range) in self.ranges {
            if std::mem::replace(&mut *has_failed, true) {
                let cause = io::Error::other("an earlier sync has failed");
                return Err(cause).add_context("sync", &file.path);
            }
            file.write_back_paced(range.clone())?;
            let result = file.file.sync_range(range.start, range.end - range.start);
            result.add_context("sync", &file.path)?;
            *has_failed = false;
        }
        Ok(())
    }
}
