//! Sequential reading of a large file with a small buffer, and without growing the page cache.

use crate::Result;
use crate::open_file::OpenFile;

/// Below the size from which the allocator maps and unmaps memory for each allocation.
pub(crate) const WINDOW_SIZE: usize = 100 << 10;

/// Dropping it evicts the file from the page cache, up to the last byte read.
pub(crate) struct ReadWindow<'a> {
    handle: &'a OpenFile,
    buffer: Vec<u8>,
    buffer_offset: u64,
    end_offset: u64,
}

impl<'a> ReadWindow<'a> {
    /// Reads nothing beyond `end_offset` or the end of the file.
    pub fn new(handle: &'a OpenFile, end_offset: u64) -> Result<Self> {
        let end_offset = end_offset.min(handle.get_length()?);
        Ok(Self { handle, buffer: Vec::new(), buffer_offset: 0, end_offset })
    }

    /// Returns `length` bytes from `offset`, or `None` if they extend beyond the end.
    pub fn read(&mut self, offset: u64, length: usize) -> Result<Option<&[u8]>> {
        let end_offset = offset + length as u64;
        if end_offset > self.end_offset {
            return Ok(None);
        }
        if offset < self.buffer_offset || end_offset > self.get_buffer_end() {
            let available = (self.end_offset - offset).min(WINDOW_SIZE as u64) as usize;
            self.buffer.clear();
            self.buffer.reserve_exact(length.max(available));
            self.buffer.resize(length.max(available), 0);
            self.buffer_offset = offset;
            self.handle.read_at(&mut self.buffer, offset)?;
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length]))
    }

    fn get_buffer_end(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }
}

impl Drop for ReadWindow<'_> {
    fn drop(&mut self) {
        self.handle.file.evict_cache(self.get_buffer_end());
    }
}
