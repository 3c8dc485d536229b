//! One open file of a store: reads and paced writes whose errors name the path.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::io::Errno;

use crate::error::IoContext;
use crate::format::{BodySummary, FILE_HEADER_SIZE, FileLabel, decode_file, decode_file_header};
use crate::pacing::Pacing;
use crate::{File, Result};

/// The unit in which the page cache fails a read.
const PAGE_SIZE: u64 = 4096;

/// An open file and its path.
#[derive(Clone)]
pub(crate) struct OpenFile {
    pub file: Arc<dyn File>,
    pub path: PathBuf,
    pub pacing: Pacing,
}

impl OpenFile {
    pub fn get_length(&self) -> Result<u64> {
        self.file.get_length().add_context("read the length of", &self.path)
    }

    /// Fills `buffer` from `offset`, with zeros for each page that the disk cannot read. A checksum
    /// then reports the page as damage, which a peer repairs.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.read_pages(buffer, offset).map(drop)
    }

    /// Like [`read_at`](Self::read_at), and returns the offset of the first unreadable page.
    pub fn read_pages(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<Option<u64>> {
        match self.file.read_at(buffer, offset) {
            Err(error) if is_medium_error(&error) => {
                tracing::error!(path = %self.path.display(), offset, %error, "a read failed");
            }
            result => return result.add_context("read", &self.path).map(|()| None),
        }
        let mut unreadable_offset = None;
        while !buffer.is_empty() {
            let length = buffer.len().min((PAGE_SIZE - offset % PAGE_SIZE) as usize);
            let (page, rest) = buffer.split_at_mut(length);
            match self.file.read_at(page, offset) {
                Err(error) if is_medium_error(&error) => {
                    page.fill(0);
                    unreadable_offset.get_or_insert(offset);
                }
                result => result.add_context("read", &self.path)?,
            }
            (buffer, offset) = (rest, offset + length as u64);
        }
        Ok(unreadable_offset)
    }

    /// Reads from `start` to `end` or to the end of the file, whichever comes first.
    pub fn read_range(&self, start: u64, end: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; end.min(self.get_length()?).saturating_sub(start) as usize];
        if !bytes.is_empty() {
            self.read_at(&mut bytes, start)?;
        }
        Ok(bytes)
    }

    /// Reads and verifies the file header.
    pub fn read_header(&self, label: FileLabel) -> Result<BodySummary> {
        decode_file_header(&self.read_range(0, FILE_HEADER_SIZE as u64)?, label, &self.path)
    }

    /// Reads and verifies a file that has a checksummed body, and returns that without its trailer.
    pub fn read_body(&self, label: FileLabel) -> Result<Vec<u8>> {
        let mut bytes = self.read_range(0, u64::MAX)?;
        self.file.evict_cache(bytes.len() as u64);
        let trailer_length = decode_file_header(&bytes, label, &self.path)?.trailer_length;
        let length = decode_file(&bytes, label, &self.path)?.len() - trailer_length as usize;
        bytes.drain(..FILE_HEADER_SIZE);
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Reads the unverified trailer of the body that the header describes as `body`.
    pub fn read_trailer(&self, body: BodySummary) -> Result<Vec<u8>> {
        let end_offset = body.length.saturating_add(FILE_HEADER_SIZE as u64);
        let trailer = self.read_range(end_offset - u64::from(body.trailer_length), end_offset)?;
        let is_complete = trailer.len() == body.trailer_length as usize;
        is_complete.then_some(trailer).ok_or_else(|| crate::format::new_body_damage(&self.path))
    }

    /// Durably shortens the file to `length`.
    pub fn truncate(&self, length: u64) -> Result<()> {
        self.file.set_length(length).add_context("truncate", &self.path)?;
        self.sync()
    }

    /// Writes `bytes` as part of a sequential write that leaves at most one piece dirty or queued.
    pub fn write_paced(&self, mut bytes: &[u8], mut offset: u64) -> Result<()> {
        while !bytes.is_empty() {
            let piece_size = self.pacing.get_piece_size();
            let length = bytes.len().min((piece_size - offset % piece_size) as usize);
            self.file.write_at(&bytes[..length], offset).add_context("write", &self.path)?;
            (bytes, offset) = (&bytes[length..], offset + length as u64);
            if offset.is_multiple_of(piece_size) {
                self.write_back_paced(offset - piece_size..offset)?;
            }
        }
        Ok(())
    }

    /// Sends a written range to the disk, one piece at a time.
    pub fn write_back_paced(&self, mut range: Range<u64>) -> Result<()> {
        while !range.is_empty() {
            let length = (range.end - range.start).min(self.pacing.get_piece_size());
            // It counts as a sync: Linux reports a write-back error only once to each open file.
            self.file.write_back(range.start, length).add_context("sync", &self.path)?;
            range.start += length;
        }
        Ok(())
    }

    /// Drops the file's clean pages from the page cache.
    pub fn evict_cache(&self) -> Result<()> {
        self.get_length().map(|length| self.file.evict_cache(length))
    }

    pub fn with_path(&self, path: PathBuf) -> Self {
        Self { path, ..self.clone() }
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }
}

/// A bad sector and a file system's own checksum failure are both reported as `EIO`.
fn is_medium_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}
