//! Sequential reading of a large file with a small buffer, and without growing the page cache.

use crate::Result;
use crate::open_file::OpenFile;

/// Below the size from which the allocator maps and unmaps memory for each allocation.
pub(crate) const WINDOW_SIZE: usize = 100 << 10;

/// Dropping it evicts the file from the page cache, up to the last byte read. A window that ends
/// before `end_offset` stays cached, because the next sequential read starts in it.
pub(crate) struct ReadWindow<'a> {
    handle: &'a OpenFile,
    buffer: Vec<u8>,
    buffer_offset: u64,
    end_offset: u64,
    evicts_on_drop: bool,
}

impl<'a> ReadWindow<'a> {
    /// Reads nothing beyond `end_offset` or the end of the file.
    pub fn new(handle: &'a OpenFile, end_offset: u64) -> Result<Self> {
        let end_offset = end_offset.min(handle.get_length()?);
        Ok(Self { handle, buffer: Vec::new(), buffer_offset: 0, end_offset, evicts_on_drop: true })
    }

    /// Leaves the file in the page cache, for a later reader that evicts it.
    pub fn without_eviction(mut self) -> Self {
        self.evicts_on_drop = false;
        self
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
        if self.evicts_on_drop {
            let is_at_end = self.get_buffer_end() == self.end_offset;
            let end_offset = if is_at_end { self.end_offset } else { self.buffer_offset };
            self.handle.file.evict_cache(end_offset);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;
    use std::sync::Arc;

    use super::*;
    use crate::directory::Directory;
    use crate::{Identity, MemoryFileSystem, OpenMode};

    #[test]
    fn evicts_only_what_the_next_reader_does_not_need() {
        let disk = MemoryFileSystem::new();
        let directory =
            Directory::new(Arc::new(disk.clone()), "/data".as_ref(), Identity::default());
        directory.create().unwrap();
        let handle = directory.open_file("file", OpenMode::Create).unwrap();
        // After a failed write-back, an evicted byte reads as zero.
        handle.file.write_at(&vec![1; 3 * WINDOW_SIZE], 0).unwrap();
        disk.fail_next_write_back(ErrorKind::Other);
        handle.sync().unwrap_err();
        let create_window = || ReadWindow::new(&handle, u64::MAX).unwrap();
        let count_evicted_bytes = |mut window: ReadWindow, offset: usize| {
            window.read(offset as u64, 1).unwrap();
            drop(window);
            handle.read_range(0, u64::MAX).unwrap().partition_point(|byte| *byte == 0)
        };

        assert_eq!(count_evicted_bytes(create_window().without_eviction(), 2 * WINDOW_SIZE), 0);
        assert_eq!(count_evicted_bytes(create_window(), WINDOW_SIZE), WINDOW_SIZE);
        assert_eq!(count_evicted_bytes(create_window(), 2 * WINDOW_SIZE), 3 * WINDOW_SIZE);
    }
}
