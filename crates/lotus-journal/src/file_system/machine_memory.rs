//! Words that outlive a process, but neither its machine's boot nor a copy of its data directory.
//!
//! On Linux they are mapped files in `/dev/shm/lotus-UID/HASH/`. The hash covers the boot id and the
//! data directory's path, so the directory's lock gives one process the files. Losing them is safe.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Once};
use std::time::UNIX_EPOCH;

use rustix::time::{ClockId, clock_gettime};

use super::{FileSystem, OsFileSystem};

const ROOT: &str = "/dev/shm";
/// A symbolic link to the data directory, which shows when the files are no longer needed.
const LINK_NAME: &str = "data-directory";
/// Lists the device and inode numbers of the data directory's ancestors on its own file system.
const ANCESTORS_NAME: &str = "ancestors";
/// A file that grows by over [`MachineMemory::MAX_SMALL_BYTES`] must leave this much space free.
const RESERVED_BYTES: u64 = 8 << 20;
const TMPFS_MAGIC: u64 = 0x0102_1994;
const OVERLAYFS_MAGIC: u64 = 0x794c_7630;

/// A shared handle to words that are zero at first.
#[derive(Clone)]
pub struct MachineMemory(Arc<Backing>);

enum Backing {
    Heap { words: Box<[AtomicU64]>, word_count: AtomicUsize, clock_offset_ms: AtomicU64 },
    File { map: memmap2::MmapRaw, path: PathBuf },
}

impl MachineMemory {
    /// A file of at most this size can use the space that larger ones leave free.
    pub const MAX_SMALL_BYTES: u64 = 8192;

    /// Returns `word_count` words that last only as long as a handle does.
    pub fn allocate(word_count: usize) -> Self {
        Self::allocate_with_capacity(word_count, word_count)
    }

    /// Equals [`allocate`](Self::allocate), but the result can [grow](Self::resize) to `capacity` words.
    pub fn allocate_with_capacity(word_count: usize, capacity: usize) -> Self {
        let words = (0..capacity).map(|_| AtomicU64::new(0)).collect();
        let (word_count, clock_offset_ms) = (word_count.into(), 1.into());
        Self(Arc::new(Backing::Heap { words, word_count, clock_offset_ms }))
    }

    /// Changes the number of words, also for later processes. Added words have unspecified values.
    /// Fails if the machine's memory is full, or if a file has another handle.
    pub fn resize(&mut self, new_count: usize) -> io::Result<()> {
        if let Backing::Heap { words, word_count, .. } = &*self.0 {
            words.get(..new_count).ok_or(io::ErrorKind::StorageFull)?;
            word_count.store(new_count, Relaxed);
            return Ok(());
        }
        let Some(Backing::File { map, path }) = Arc::get_mut(&mut self.0) else {
            return Err(io::ErrorKind::ResourceBusy.into());
        };
        let file = OpenOptions::new().read(true).write(true).open(&*path)?;
        *map = map_prefix(&file, path, new_count * size_of::<u64>())?;
        file.set_len(map.len() as u64)
    }

    /// Returns the machine's wall clock minus its monotonic clock. The offset is constant until the
    /// wall clock is set, as it is after the machine has been reverted to a snapshot.
    pub fn read_clock_offset_ms(&self) -> u64 {
        let read_ms = |clock| {
            let time = clock_gettime(clock);
            (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64
        };
        match &*self.0 {
            Backing::Heap { clock_offset_ms, .. } => clock_offset_ms.load(Relaxed),
            Backing::File { .. } => {
                read_ms(ClockId::Realtime).abs_diff(read_ms(ClockId::Monotonic))
            }
        }
    }

    /// Advances the wall clock of a simulated machine.
    ///
    /// # Panics
    /// Unless the words come from [`allocate`](Self::allocate).
    pub fn advance_wall_clock(&self, milliseconds: u64) {
        let Backing::Heap { clock_offset_ms, .. } = &*self.0 else {
            panic!("the machine is not simulated");
        };
        clock_offset_ms.fetch_add(milliseconds, Relaxed);
    }

    /// Returns the words. A store to one survives a crash of the process at any later instruction.
    #[inline]
    #[allow(unsafe_code)]
    pub fn get_words(&self) -> &[AtomicU64] {
        match &*self.0 {
            Backing::Heap { words, word_count, .. } => &words[..word_count.load(Relaxed)],
            // SAFETY: the mapping is page-aligned, lives as long as `self`, and is accessed only
            // through atomics. Its file is allocated and private to this user, and shrinks only
            // through a mutable reference to its only handle.
            Backing::File { map, .. } => unsafe {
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

/// Returns the machine id, unless it is missing or has come with a container's image.
fn read_machine_id(path: &Path) -> Option<Vec<u8>> {
    let is_in_image = rustix::fs::statfs(path).ok()?.f_type as u64 == OVERLAYFS_MAGIC;
    fs::read(path).ok().filter(|id| !is_in_image && !id.trim_ascii().is_empty())
}

/// Returns the identifiers under `sysfs` that a clone of the machine's disks does not take along: the
/// firmware's UUID, which only root can read, and the addresses of the network devices.
fn list_hardware_ids(sysfs: &Path) -> BTreeSet<Vec<u8>> {
    let interfaces = fs::read_dir(sysfs.join("class/net")).into_iter().flatten().flatten();
    // A container's own interface has no device, and can have the same address on each host.
    let devices = interfaces.map(|entry| entry.path()).filter(|path| path.join("device").exists());
    let paths = devices.map(|path| path.join("address"));
    let paths = paths.chain([sysfs.join("class/dmi/id/product_uuid")]);
    paths.filter_map(|path| fs::read(path).ok()).filter(|id| !id.trim_ascii().is_empty()).collect()
}

/// Returns what distinguishes the machine with the file system `root` from its clones, unless only
/// the boot id does.
fn identify_machine(root: &Path) -> Option<Vec<u8>> {
    let machine_id = read_machine_id(&root.join("etc/machine-id"))?;
    let hardware_ids = list_hardware_ids(&root.join("sys"));
    (!hardware_ids.is_empty())
        .then(|| hardware_ids.into_iter().flatten().chain(machine_id).collect())
}

/// Returns a hash of the machine's identity, and of the path and the inode of `data_directory`, which
/// differs in a copy of the files. Without that identity a reboot cannot be told from a move, so only
/// then does it change the hash.
pub(super) fn identify_location(data_directory: &Path) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    match identify_machine(Path::new("/")) {
        Some(id) => hasher.update(&id),
        None => hasher.update(OsFileSystem.read_boot_id()?.as_bytes()),
    };
    hasher.update(&fs::read("/proc/sys/kernel/hostname").unwrap_or_default());
    hasher.update(fs::canonicalize(data_directory)?.as_os_str().as_encoded_bytes());
    // The device number can change in a reboot, and not every file system has a creation time.
    let metadata = fs::metadata(data_directory)?;
    let creation_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    hasher.update(&metadata.ino().to_le_bytes());
    hasher.update(&creation_time.unwrap_or_default().as_nanos().to_le_bytes());
    Ok(hasher.finalize().to_hex()[..32].to_owned())
}

fn format_inode(metadata: &fs::Metadata) -> String {
    format!("{} {}", metadata.dev(), metadata.ino())
}

/// Returns the contents of [`ANCESTORS_NAME`] for the canonical `data_directory`.
fn format_ancestors(data_directory: &Path) -> io::Result<String> {
    let device = fs::metadata(data_directory)?.dev();
    let ancestors = data_directory.ancestors().skip(1).map_while(|path| fs::metadata(path).ok());
    let ancestors = ancestors.take_while(|metadata| metadata.dev() == device);
    Ok(Vec::from_iter(ancestors.map(|metadata| format_inode(&metadata))).join("\n"))
}

/// Returns whether the data directory of `memory_directory` has been deleted. A missing path does not
/// prove that, because it may exist in another mount namespace. So the directory that lacks the path
/// must be the same inode that contained it.
fn is_orphan(memory_directory: &Path) -> io::Result<bool> {
    let data_directory = fs::read_link(memory_directory.join(LINK_NAME))?;
    let inodes = fs::read_to_string(memory_directory.join(ANCESTORS_NAME))?;
    let ancestor = data_directory.ancestors().skip(1).find_map(|path| fs::metadata(path).ok());
    Ok(!data_directory.try_exists()?
        && ancestor.is_some_and(|ancestor| inodes.lines().any(|it| it == format_inode(&ancestor))))
}

/// Frees the memory of the data directories that have been deleted.
fn remove_orphans() {
    for entry in fs::read_dir(get_user_directory()).into_iter().flatten().flatten() {
        if matches!(is_orphan(&entry.path()), Ok(true)) {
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
    let data_directory = fs::canonicalize(data_directory)?;
    match std::os::unix::fs::symlink(&data_directory, directory.join(LINK_NAME)) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    fs::write(directory.join(ANCESTORS_NAME), format_ancestors(&data_directory)?)?;
    let mut options = OpenOptions::new();
    let path = directory.join(name);
    let file = options.read(true).write(true).create(true).open(&path)?;
    let length = (word_count * size_of::<u64>()).max(file.metadata()?.len() as usize);
    let map = map_prefix(&file, &path, length)?;
    Ok(MachineMemory(Arc::new(Backing::File { map, path })))
}

/// Allocates and maps the first `length` bytes of `file`, which is at `path`.
fn map_prefix(file: &fs::File, path: &Path, length: usize) -> io::Result<memmap2::MmapRaw> {
    let old_length = file.metadata()?.len();
    let added_bytes = (length as u64).saturating_sub(old_length);
    if added_bytes > MachineMemory::MAX_SMALL_BYTES
        && OsFileSystem.read_available_bytes(path)? < added_bytes + RESERVED_BYTES
    {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // A store to an unallocated page of a full file system would raise SIGBUS.
    if added_bytes > 0 {
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), old_length, added_bytes)?;
    }
    memmap2::MmapOptions::new().len(length).map_raw(file)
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
    fn keeps_the_words_and_the_length_of_a_resized_file() {
        let directory = tempfile::tempdir().unwrap();
        let open_memory = || map_file(directory.path(), "a", 3).unwrap();
        for word_count in [2000, 600] {
            let mut memory = open_memory();
            memory.resize(word_count).unwrap();
            memory.get_words()[word_count - 1].store(7, Relaxed);
            drop(memory);

            let memory = open_memory();
            assert_eq!(memory.get_words().len(), word_count);
            assert_eq!(memory.get_words()[word_count - 1].load(Relaxed), 7);
            assert!(memory.clone().resize(3).is_err());
        }
    }

    #[test]
    fn reads_no_machine_id_from_a_missing_or_empty_file() {
        let directory = tempfile::tempdir_in(ROOT).unwrap();
        let path = directory.path().join("machine-id");
        assert_eq!(read_machine_id(&path), None);
        for (text, expected) in [("\n", None), ("1f\n", Some(b"1f\n".to_vec()))] {
            fs::write(&path, text).unwrap();
            assert_eq!(read_machine_id(&path), expected);
        }
    }

    #[test]
    fn distinguishes_clones_with_one_machine_id() {
        let identify_clone = |files: &[(&str, &str)]| {
            let root = tempfile::tempdir_in(ROOT).unwrap();
            for (name, text) in [("etc/machine-id", "1f")].iter().chain(files) {
                let path = root.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
            identify_machine(root.path())
        };
        let (address, device) = ("sys/class/net/eth0/address", ("sys/class/net/eth0/device", ""));

        for name in [address, "sys/class/dmi/id/product_uuid"] {
            let [first, rebooted, clone] =
                ["0a", "0a", "0b"].map(|id| identify_clone(&[(name, id), device]).unwrap());
            assert!(first == rebooted && first != clone, "{name}");
        }
        assert_eq!(identify_clone(&[(address, "0a")]), None);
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

    /// Another container has another directory at the volume's path, or none.
    #[test]
    fn keeps_the_memory_of_a_directory_in_another_mount_namespace() {
        let root = tempfile::tempdir().unwrap();
        let [volume, other_volume] = ["volume", "other"].map(|name| root.path().join(name));
        let data_directory = volume.join("data");
        fs::create_dir_all(&data_directory).unwrap();
        fs::create_dir(&other_volume).unwrap();
        swap_word(&data_directory, "a", 7);
        let exchange_volumes = || {
            let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
            rustix::fs::renameat_with(cwd, &volume, cwd, &other_volume, flags).unwrap();
        };

        exchange_volumes();
        remove_orphans();
        exchange_volumes();

        assert_eq!(swap_word(&data_directory, "a", 8), 7);
    }
}
