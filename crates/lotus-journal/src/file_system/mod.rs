//! The file operations that storage needs, on the operating system or in memory.
//!
//! Both follow POSIX: file contents are durable only after a sync of the file, and a creation,
//! rename or removal only after a sync of its directory. A rename is atomic.

mod machine_memory;
mod memory;
mod os;

use std::any::Any;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

pub use machine_memory::{MachineMemory, erase_machine_memory};
pub use memory::MemoryFileSystem;
pub use os::OsFileSystem;

/// How to open a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, for reading.
    Read,
    /// An existing file, for reading and writing.
    Write,
    /// A new or truncated file, for reading and writing.
    Create,
    /// An existing file, for block-aligned writes that bypass the page cache where possible.
    Direct,
}

/// Holds an exclusive lock on a directory until it is dropped or the process ends.
pub type DirectoryLock = Box<dyn Any + Send + Sync>;

/// A hierarchy of files. Every method blocks.
pub trait FileSystem: Send + Sync {
    /// Creates one directory. Fails with `NotFound` without a parent, or with `AlreadyExists`.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the sorted names in a directory.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Makes earlier creations, renames and removals in a directory durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Locks a directory. Fails with `WouldBlock` if it is locked.
    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock>;
    /// Opens a file.
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Renames a file or directory, replacing any file at `to`.
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Gives a file a second name, where the file system can.
    fn link_file(&self, _from: &Path, _to: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Removes a directory. Fails with `DirectoryNotEmpty` unless it is empty.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Removes a file. Open handles stay usable.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Returns an identifier, valid in a file name, that changes whenever the page cache is lost.
    fn read_boot_id(&self) -> io::Result<String>;
    /// Returns the words that the last process in the locked `directory` has left under `name`,
    /// if the machine has not rebooted since. They are no part of the directory.
    fn map_machine_memory(
        &self,
        _directory: &Path,
        _name: &str,
        _word_count: usize,
    ) -> io::Result<MachineMemory> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Returns an identifier, valid in a file name, of the machine and the path of `directory`, if
    /// the file system can tell them apart. A reboot changes it only on a machine without an identity.
    fn identify_location(&self, _directory: &Path) -> io::Result<Option<String>> {
        Ok(None)
    }
    /// Returns the bytes that files under `path` may still grow by.
    fn read_available_bytes(&self, path: &Path) -> io::Result<u64>;
    /// Returns, without blocking, whether a read of a file in a directory has stopped making progress.
    fn has_hung_read(&self, _directory: &Path) -> bool {
        false
    }
}

/// An open file. Every method blocks.
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Fills `buffer` from `offset`.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Sends a written range to the disk and waits, without making it durable. A later sync then
    /// has little left to write, so it does not fill the disk's queue.
    fn write_back(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Makes an overwritten range durable, and possibly more.
    fn sync_range(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync_data(&self) -> io::Result<()>;
    /// Drops the clean pages before `end_offset` from the page cache.
    fn evict_cache(&self, _end_offset: u64) {}
    /// Returns the descriptor if it was opened with `O_DIRECT | O_DSYNC`.
    fn get_direct_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
