//! Records how far the log reached, outside the segments, so that a lost end is not a torn tail.
//!
//! Invariant: the marker states only what was durable before it was written. It is overwritten in
//! place, which needs neither free space nor a commit of the file system's metadata. A torn or
//! missing marker proves nothing.

use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use super::manifest::MAX_GENERATION;
use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, decode_value, encode_file_header, encode_value};
use crate::open_file::OpenFile;
use crate::{OpenMode, Result};

const MARKER_NAME: &str = "end";
/// Holds a file header and any encoding of a [`LogEnd`].
const MARKER_SIZE: usize = 128;

/// A lower bound of the log's end.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    /// Identifies the stream, because positions restart at each open.
    pub first_generation: u64,
    /// A segment that was prepared.
    pub last_generation: u64,
    pub synced_position: u64,
}

fn get_label(directory: &Directory) -> FileLabel {
    FileLabel { index: 1, ..FileLabel::new(FileKind::Manifest, directory.identity) }
}

impl LogEnd {
    pub fn read(directory: &Directory) -> Result<Option<Self>> {
        match directory.read_body(MARKER_NAME, get_label(directory)) {
            Err(error) if error.is_damage() => Ok(None),
            result => {
                let end = decode_value::<Self>(&mut &result?[..]).ok();
                Ok(end.filter(|end| end.last_generation < MAX_GENERATION))
            }
        }
    }

    fn encode_file(&self, label: FileLabel) -> Vec<u8> {
        let mut body = Vec::new();
        encode_value(self, &mut body);
        let mut bytes = [&encode_file_header(label, &body)[..], &body].concat();
        bytes.resize(MARKER_SIZE, 0);
        bytes
    }
}

/// The marker of an open store. Every method blocks.
#[derive(Clone)]
pub(crate) struct EndMarker {
    file: OpenFile,
    label: FileLabel,
    /// Held while the file is written.
    end: Arc<Mutex<LogEnd>>,
}

impl EndMarker {
    pub fn create(directory: &Directory, end: LogEnd) -> Result<Self> {
        let label = get_label(directory);
        directory.write_file(MARKER_NAME, [&end.encode_file(label)[..]])?;
        let file = directory.open_file(MARKER_NAME, OpenMode::Write)?;
        Ok(Self { file, label, end: Arc::new(Mutex::new(end)) })
    }

    /// Call it once the segment's name is durable, and before its first frame is written.
    pub fn record_generation(&self, generation: u64) -> Result<()> {
        self.update_file(|end| end.last_generation = generation.max(end.last_generation))
    }

    pub fn record_synced_position(&self, position: u64) -> Result<()> {
        self.update_file(|end| end.synced_position = position.max(end.synced_position))
    }

    fn update_file(&self, change: impl FnOnce(&mut LogEnd)) -> Result<()> {
        let mut end = self.end.lock().unwrap_or_else(PoisonError::into_inner);
        change(&mut end);
        match self.file.write_paced(&end.encode_file(self.label), 0) {
            // A copy-on-write file system needs space even for this. The old marker stays true.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result.and_then(|()| self.file.sync()),
        }
    }
}
