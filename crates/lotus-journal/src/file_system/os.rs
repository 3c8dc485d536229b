//! The operating system's files.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use super::{DirectoryLock, File, FileSystem, OpenMode};

/// The operating system's file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

/// Unlocks explicitly, because a child that another thread has forked shares the lock until it
/// executes its program, and closing the descriptor would leave the directory locked until then.
struct LockedDirectory(fs::File);

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// One system call that opens or reads a file counts as hung after this long.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Those calls of this process that have not returned, each with its file and start.
static PENDING_READS: Mutex<Vec<(ThreadId, Arc<Path>, Instant)>> = Mutex::new(Vec::new());

fn monitor_read<T>(path: &Arc<Path>, read: impl FnOnce() -> T) -> T {
    let thread = std::thread::current().id();
    let lock_reads = || PENDING_READS.lock().unwrap_or_else(PoisonError::into_inner);
    lock_reads().push((thread, path.clone(), Instant::now()));
    let result = read();
    lock_reads().retain(|(owner, ..)| *owner != thread);
    result
}

impl FileSystem for OsFileSystem {
    fn has_hung_read(&self, directory: &Path) -> bool {
        // The caller must not wait for a thread of low priority that holds the lock.
        PENDING_READS.try_lock().is_ok_and(|reads| {
            (reads.iter()).any(|(_, path, start)| {
                start.elapsed() >= READ_TIMEOUT && path.starts_with(directory)
            })
        })
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        // The journal has the orders of every firm.
        fs::DirBuilder::new().mode(0o700).create(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        let directory = fs::File::open(path)?;
        directory.try_lock()?;
        Ok(Box::new(LockedDirectory(directory)))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        if mode == OpenMode::Direct
            && let Some(file) = platform::open_direct(path)?
        {
            return Ok(Arc::new(OsFile { file, path: path.into(), is_direct: true }));
        }
        let path: Arc<Path> = path.into();
        let file = monitor_read(&path, || {
            OpenOptions::new()
                .read(true)
                .write(mode != OpenMode::Read)
                .create(mode == OpenMode::Create)
                .truncate(mode == OpenMode::Create)
                .open(&path)
        })?;
        platform::disable_read_ahead(&file);
        Ok(Arc::new(OsFile { file, path, is_direct: false }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn read_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn map_machine_memory(
        &self,
        directory: &Path,
        name: &str,
        word_count: usize,
    ) -> io::Result<super::MachineMemory> {
        super::machine_memory::map_file(directory, name, word_count)
    }

    fn identify_location(&self, directory: &Path) -> io::Result<Option<String>> {
        super::machine_memory::identify_location(directory).map(Some)
    }

    fn read_boot_id(&self) -> io::Result<String> {
        let boot_id = platform::read_boot_id()?.trim().to_owned();
        if boot_id.is_empty() { Err(io::Error::other("the boot id is empty")) } else { Ok(boot_id) }
    }
}

/// The kernel queues a whole read at once, and live log writes wait behind it
/// (`journal/planned-operations.md`).
const MAX_READ_SIZE: usize = 32 << 10;

struct OsFile {
    file: fs::File,
    path: Arc<Path>,
    is_direct: bool,
}

impl File for OsFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        (buffer.chunks_mut(MAX_READ_SIZE).zip((offset..).step_by(MAX_READ_SIZE))).try_for_each(
            |(piece, offset)| monitor_read(&self.path, || self.file.read_exact_at(piece, offset)),
        )
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_back(&self, offset: u64, length: u64) -> io::Result<()> {
        platform::write_back(&self.file, offset, length)
    }

    fn sync_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        // With O_DSYNC the write was durable when it returned.
        if self.is_direct { Ok(()) } else { self.sync_data() }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn evict_cache(&self, end_offset: u64) {
        if end_offset > 0 {
            platform::evict_cache(&self.file, end_offset);
        }
    }

    fn get_direct_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.is_direct.then(|| self.file.as_fd())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod platform {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;

    use super::*;

    pub fn read_boot_id() -> io::Result<String> {
        fs::read_to_string("/proc/sys/kernel/random/boot_id")
    }

    /// Returns `None` if the file system does not support `O_DIRECT`.
    pub fn open_direct(path: &Path) -> io::Result<Option<fs::File>> {
        let flags = libc::O_DIRECT | libc::O_DSYNC;
        let file = match OpenOptions::new().write(true).custom_flags(flags).open(path) {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => return Ok(None),
            result => result?,
        };
        // An io_uring write can outlive a killed process and its directory lock. It keeps the open
        // file description alive, and so this lock, which protects the file's next contents.
        file.try_lock()?;
        // A direct write first evicts the cached pages of its range, on the submitting thread.
        evict_cache(&file, 0);
        Ok(Some(file))
    }

    /// The kernel would read megabytes ahead, and live log writes would queue behind that.
    /// The call fails only on a pipe.
    pub fn disable_read_ahead(file: &fs::File) {
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
    }

    /// A `length` of 0 means the whole file. The call fails only on a pipe.
    pub fn evict_cache(file: &fs::File, length: u64) {
        let length = std::num::NonZeroU64::new(length);
        let _ = rustix::fs::fadvise(file, 0, length, rustix::fs::Advice::DontNeed);
    }

    pub fn write_back(file: &fs::File, offset: u64, length: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer, and the descriptor is open.
        match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, length as _, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use super::*;

    pub fn read_boot_id() -> io::Result<String> {
        let mut command = std::process::Command::new("/usr/sbin/sysctl");
        let output = command.args(["-n", "kern.bootsessionuuid"]).output()?;
        String::from_utf8(output.stdout).map_err(io::Error::other)
    }

    pub fn open_direct(_path: &Path) -> io::Result<Option<fs::File>> {
        Ok(None)
    }

    pub fn disable_read_ahead(_file: &fs::File) {}

    pub fn evict_cache(_file: &fs::File, _length: u64) {}

    pub fn write_back(_file: &fs::File, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }
}
