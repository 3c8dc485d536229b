//! Fault injection for the syncs of background jobs.

use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lotus_journal::{DirectoryLock, File, FileSystem, OpenMode};

#[derive(Clone, Default)]
struct SyncDelay {
    microseconds: Arc<AtomicU64>,
}

impl SyncDelay {
    fn sleep(&self) {
        std::thread::sleep(Duration::from_micros(self.microseconds.load(Ordering::Relaxed)));
    }
}

/// A file system whose syncs of whole files and of directories take longer on demand.
///
/// Writes of the write-ahead log use neither; their delay is
/// [`LogDevice::set_sync_delay`](lotus_journal::LogDevice::set_sync_delay).
pub struct SlowFileSystem {
    inner: Arc<dyn FileSystem>,
    delay: SyncDelay,
}

impl SlowFileSystem {
    /// Wraps `inner`, at first without a delay.
    pub fn new(inner: Arc<dyn FileSystem>) -> SlowFileSystem {
        SlowFileSystem { inner, delay: SyncDelay::default() }
    }

    /// Adds `delay` to each later sync, also of files that are already open.
    pub fn set_sync_delay(&self, delay: Duration) {
        let microseconds = u64::try_from(delay.as_micros()).unwrap_or(u64::MAX);
        self.delay.microseconds.store(microseconds, Ordering::Relaxed);
    }
}

impl FileSystem for SlowFileSystem {
    fn has_hung_read(&self, directory: &Path) -> bool {
        self.inner.has_hung_read(directory)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.delay.sleep();
        self.inner.sync_directory(path)
    }

    fn read_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.inner.read_available_bytes(path)
    }

    fn map_machine_memory(
        &self,
        directory: &Path,
        name: &str,
        word_count: usize,
    ) -> io::Result<lotus_journal::MachineMemory> {
        self.inner.map_machine_memory(directory, name, word_count)
    }

    fn identify_location(&self, directory: &Path) -> io::Result<Option<String>> {
        self.inner.identify_location(directory)
    }

    fn read_boot_id(&self) -> io::Result<String> {
        self.inner.read_boot_id()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        self.inner.lock_directory(path)
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let inner = self.inner.open_file(path, mode)?;
        Ok(Arc::new(SlowFile { inner, delay: self.delay.clone() }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn link_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.link_file(from, to)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_directory(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }
}

struct SlowFile {
    inner: Arc<dyn File>,
    delay: SyncDelay,
}

impl File for SlowFile {
    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_at(bytes, offset)
    }

    fn write_back(&self, offset: u64, length: u64) -> io::Result<()> {
        self.inner.write_back(offset, length)
    }

    fn sync_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.inner.sync_range(offset, length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.delay.sleep();
        self.inner.sync_data()
    }

    fn evict_cache(&self, end_offset: u64) {
        self.inner.evict_cache(end_offset);
    }

    fn get_direct_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.inner.get_direct_descriptor()
    }
}
