//! Words that outlive a process, but neither its machine's boot nor a copy of its data directory.
//!
//! On Linux they are mapped files in `/dev/shm/lotus-UID/HASH/`. The hash covers the boot id and the
//! data directory's path, so the directory's lock gives one process the files. Losing them is safe.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once};

use super::{FileSystem, OsFileSystem};

const ROOT: &str = "/dev/shm";
/// A symbolic link to the data directory, which shows when the files are no longer needed.
const LINK_NAME: &str = "data-directory";
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// A shared handle to words that are zero at first.
#[derive(Clone)]
pub struct MachineMemory(Arc<Backing>);

enum Backing {
    Heap(Box<[AtomicU64]>),
    File(memmap2::MmapRaw),
}

impl MachineMemory {
    /// Returns `word_count` words that last only as long as a handle does.
    pub fn allocate(word_count: usize) -> Self {
        Self(Arc::new(Backing::Heap((0..word_count).map(|_| AtomicU64::new(0)).collect())))
    }

    /// Returns the words. A store to one survives a crash of the process at any later instruction.
    #[inline]
    #[allow(unsafe_code)]
    pub fn get_words(&self) -> &[AtomicU64] {
        match &*self.0 {
            Backing::Heap(words) => words,
            // SAFETY: the mapping is page-aligned, lives as long as `self`, and is accessed only
            // through atomics. Its file is allocated and private to this user, and never shrinks.
            Backing::File(map) => unsafe {
                std::slice::from_raw_parts(map.as_mut_ptr().cast(), map.len() / size_of::<u64>())
            },
        }
    }
}

fn get_user_directory() -> PathBuf {
    Path::new(ROOT).join(format!("lotus-{}", rustix::process::geteuid().as_raw()))
}

fn find_memory_directory(data_directory: &Path) -> io::Result<PathBuf> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(OsFileSystem.read_boot_id()?.as_bytes());
    hasher.update(fs::canonicalize(data_directory)?.as_os_str().as_encoded_bytes());
    Ok(get_user_directory().join(&hasher.finalize().to_hex()[..32]))
}

/// Fails unless the user's directory is in memory, and no other user can write to it.
fn create_user_directory() -> io::Result<()> {
    let path = get_user_directory();
    match DirBuilder::new().mode(0o700).create(&path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let metadata = fs::symlink_metadata(&path)?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("another user can write to {}", path.display())));
    } else if rustix::fs::statfs(&path)?.f_type as u64 != TMPFS_MAGIC {
        return Err(io::Error::other(format!("{ROOT} is not a memory file system")));
    }
    Ok(())
}

/// Frees the memory of the data directories that have been deleted.
fn remove_orphans() {
    for entry in fs::read_dir(get_user_directory()).into_iter().flatten().flatten() {
        let link = entry.path().join(LINK_NAME);
        if link.is_symlink() && matches!(link.try_exists(), Ok(false)) {
            // Another node may be removing it too.
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

pub(super) fn map_file(
    data_directory: &Path,
    name: &str,
    word_count: usize,
) -> io::Result<MachineMemory> {
    static CLEANUP: Once = Once::new();
    create_user_directory()?;
    CLEANUP.call_once(remove_orphans);
    let directory = find_memory_directory(data_directory)?;
    fs::create_dir_all(&directory)?;
    match std::os::unix::fs::symlink(fs::canonicalize(data_directory)?, directory.join(LINK_NAME)) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let mut options = OpenOptions::new();
    let file = options.read(true).write(true).create(true).open(directory.join(name))?;
    let length = word_count * size_of::<u64>();
    // A store to an unallocated page of a full file system would raise SIGBUS.
    rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, length as u64)?;
    let map = memmap2::MmapOptions::new().len(length).map_raw(&file)?;
    Ok(MachineMemory(Arc::new(Backing::File(map))))
}

/// Removes what the stopped node of `data_directory` has kept in memory, as a reboot does.
pub fn erase_machine_memory(data_directory: &Path) -> io::Result<()> {
    match find_memory_directory(data_directory).and_then(fs::remove_dir_all) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::sync::atomic::Ordering::Relaxed;

    fn swap_word(directory: &Path, name: &str, value: u64) -> u64 {
        map_file(directory, name, 3).unwrap().get_words()[2].swap(value, Relaxed)
    }

    #[test]
    fn keeps_words_by_directory_and_name_until_they_are_erased() {
        let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(swap_word(directory.path(), "a", 7), 0);

        assert_eq!(swap_word(copy.path(), "a", 1), 0);
        assert_eq!(swap_word(directory.path(), "b", 1), 0);
        assert_eq!(swap_word(directory.path(), "a", 8), 7);
        erase_machine_memory(directory.path()).unwrap();
        assert_eq!(swap_word(directory.path(), "a", 9), 0);
    }

    #[test]
    fn frees_the_memory_of_a_deleted_directory() {
        let directory = tempfile::tempdir().unwrap();
        swap_word(directory.path(), "a", 1);
        let memory_directory = find_memory_directory(directory.path()).unwrap();
        remove_orphans();
        assert!(memory_directory.exists());

        drop(directory);
        remove_orphans();

        assert!(!memory_directory.join("a").exists());
    }
}
