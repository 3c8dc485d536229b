//! A deterministic in-memory file system that loses what POSIX allows a power loss to lose.

mod file;
mod inode;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use self::file::MemoryFile;
use self::inode::Inode;
use super::{DirectoryLock, File, FileSystem, OpenMode};

/// One simulated disk. Clones share it; [`MemoryFileSystem::copy_disk`] does not.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

#[derive(Clone, Copy, PartialEq)]
enum Node {
    Directory,
    File(u64),
}

/// An atomic change of names: a creation, a removal, or both in a rename.
#[derive(Clone)]
struct NameChange {
    node: Node,
    removed: Option<PathBuf>,
    added: Option<PathBuf>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<PathBuf, Node>) {
        if self.removed.is_some() {
            // By node rather than by path, because an earlier rename may have been lost.
            names.retain(|_, node| *node != self.node);
        }
        if let Some(path) = &self.added {
            names.insert(path.clone(), self.node);
        }
    }

    fn affects_directory(&self, directory: &Path) -> bool {
        self.removed.iter().chain(&self.added).any(|path| {
            path.parent().is_some_and(|parent| {
                parent == directory || (is_root(parent) && is_root(directory))
            })
        })
    }
}

fn is_root(path: &Path) -> bool {
    path.file_name().is_none()
}

#[derive(Clone, Default)]
struct Disk {
    names: BTreeMap<PathBuf, Node>,
    durable_names: BTreeMap<PathBuf, Node>,
    unsynced_changes: Vec<NameChange>,
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
    locks: BTreeSet<PathBuf>,
    /// Handles and locks of earlier incarnations have no effect.
    incarnation: u64,
    power_loss_count: u64,
    machine_memory: BTreeMap<PathBuf, super::MachineMemory>,
    capacity: Option<u64>,
    operations_until_failure: Option<u64>,
    failing_directory: PathBuf,
    is_failure_transient: bool,
    has_failed: bool,
    write_back_error: Option<ErrorKind>,
    read_bytes: u64,
}

impl Disk {
    /// Counts one operation that changes `path`.
    fn count_operation(&mut self, path: &Path) -> io::Result<()> {
        if !path.starts_with(&self.failing_directory) {
            return Ok(());
        }
        match &mut self.operations_until_failure {
            Some(0) => {
                self.has_failed = true;
                self.operations_until_failure.take_if(|_| self.is_failure_transient);
                return Err(io::Error::other("injected disk failure"));
            }
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn require_directory(&self, path: &Path) -> io::Result<()> {
        let exists = is_root(path) || self.names.get(path) == Some(&Node::Directory);
        if exists { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    fn find_file(&self, path: &Path) -> io::Result<u64> {
        match self.names.get(path) {
            Some(Node::File(inode)) => Ok(*inode),
            Some(Node::Directory) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    fn get_inode(&mut self, inode: u64) -> &mut Inode {
        self.inodes.get_mut(&inode).expect("a referenced inode exists")
    }

    fn change_name(
        &mut self,
        node: Node,
        from: Option<&Path>,
        to: Option<&Path>,
    ) -> io::Result<()> {
        if let Some(parent) = to.and_then(Path::parent) {
            self.require_directory(parent)?;
        }
        self.count_operation(from.or(to).expect("a change has a name"))?;
        let change = NameChange { node, removed: from.map(Into::into), added: to.map(Into::into) };
        change.apply(&mut self.names);
        self.unsynced_changes.push(change);
        Ok(())
    }

    /// Unlike the other changes of names, this is durable at once.
    fn rename_directory(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        self.count_operation(to)?;
        let move_path = |path: &PathBuf| match path.strip_prefix(from) {
            Ok(rest) => to.components().chain(rest.components()).collect(),
            Err(_) => path.clone(),
        };
        for names in [&mut self.names, &mut self.durable_names] {
            *names = names.iter().map(|(path, node)| (move_path(path), *node)).collect();
        }
        for NameChange { removed, added, .. } in &mut self.unsynced_changes {
            removed.iter_mut().chain(added).for_each(|path| *path = move_path(path));
        }
        Ok(())
    }

    /// Like the rename of a directory, this is durable at once.
    fn remove_directory(&mut self, path: &Path) -> io::Result<()> {
        self.require_directory(path)?;
        if self.names.keys().any(|child| child.parent() == Some(path)) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.count_operation(path)?;
        for names in [&mut self.names, &mut self.durable_names] {
            names.retain(|name, _| !name.starts_with(path));
        }
        let is_inside = |name: &PathBuf| name.starts_with(path);
        self.unsynced_changes.retain(|change| !change.added.as_ref().is_some_and(is_inside));
        Ok(())
    }

    fn get_used_bytes(&self) -> u64 {
        self.inodes.values().map(|inode| inode.bytes.len() as u64).sum()
    }

    fn reserve_length(&mut self, inode: u64, length: u64) -> io::Result<()> {
        let growth = length.saturating_sub(self.get_inode(inode).bytes.len() as u64);
        match self.capacity {
            Some(capacity) if growth > 0 && self.get_used_bytes() + growth > capacity => {
                Err(ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    fn free_unreferenced_inodes(&mut self) {
        let nodes = (self.names.values().chain(self.durable_names.values()))
            .chain(self.unsynced_changes.iter().map(|change| &change.node));
        let referenced: BTreeSet<u64> = nodes
            .filter_map(|node| if let Node::File(inode) = node { Some(*inode) } else { None })
            .collect();
        self.inodes.retain(|number, inode| inode.handle_count > 0 || referenced.contains(number));
    }
}

impl MemoryFileSystem {
    /// Returns an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Simulates the end of the process: releases locks, invalidates open files and clears
    /// [`fail_after`](Self::fail_after). Unsynced changes stay visible, and stay unsynced.
    pub fn crash_process(&self) {
        let mut disk = self.lock_disk();
        disk.incarnation += 1;
        disk.locks.clear();
        disk.operations_until_failure = None;
        disk.has_failed = false;
        disk.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
        disk.free_unreferenced_inodes();
    }

    /// Simulates a power loss: ends the process, then loses or keeps each unsynced sector, file
    /// length and directory operation, as `seed` determines. The boot id changes.
    pub fn lose_power(&self, seed: u64) {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        {
            let disk = &mut *self.lock_disk();
            disk.power_loss_count += 1;
            disk.machine_memory.clear();
            let keep_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
            for change in disk.unsynced_changes.drain(..) {
                if random.random_bool(keep_probability) {
                    change.apply(&mut disk.durable_names);
                }
            }
            // Parents sort before their children, so one pass drops everything under a lost one.
            disk.names.clear();
            for (path, node) in &disk.durable_names {
                if path.parent().is_none_or(|parent| disk.require_directory(parent).is_ok()) {
                    disk.names.insert(path.clone(), *node);
                }
            }
            disk.durable_names = disk.names.clone();
            disk.inodes.values_mut().for_each(|inode| inode.lose_power(&mut random));
        }
        self.crash_process();
    }

    /// Returns an independent copy, as the disk would be if the process ended now.
    pub fn copy_disk(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.lock_disk().clone())));
        copy.lock_disk().machine_memory.clear();
        copy.crash_process();
        copy
    }

    /// Puts this disk into the running machine of `old`, whose disk it replaces.
    pub fn take_machine_memory(&self, old: &Self) {
        let memory = std::mem::take(&mut old.lock_disk().machine_memory);
        self.lock_disk().machine_memory = memory;
    }

    /// Lets `operation_count` more changes or syncs succeed and fails all later ones, so that a
    /// following crash takes effect in the middle of a blocking call.
    pub fn fail_after(&self, operation_count: u64) {
        self.lock_disk().operations_until_failure = Some(operation_count);
    }

    /// Makes [`fail_after`](Self::fail_after) fail a single operation.
    pub fn make_failures_transient(&self) {
        self.lock_disk().is_failure_transient = true;
    }

    /// Makes [`fail_after`](Self::fail_after) ignore the operations outside `directory`.
    pub fn set_failing_directory(&self, directory: &Path) {
        self.lock_disk().failing_directory = directory.into();
    }

    /// Returns whether an operation has failed because of [`fail_after`](Self::fail_after).
    pub fn has_failed(&self) -> bool {
        self.lock_disk().has_failed
    }

    /// Fails the next sync or write-back of unsynced data with `kind`. As on Linux, that data stays
    /// readable until it is evicted, and later syncs succeed without writing it.
    pub fn fail_next_write_back(&self, kind: ErrorKind) {
        self.lock_disk().write_back_error = Some(kind);
    }

    /// Makes every read of the byte at `offset` of a file fail with `EIO`, as a bad sector does.
    pub fn make_unreadable(&self, path: &Path, offset: u64) -> io::Result<()> {
        let mut disk = self.lock_disk();
        let inode = disk.find_file(path)?;
        disk.get_inode(inode).unreadable_offset = Some(offset as usize);
        Ok(())
    }

    /// Limits the total length of all files; growth beyond it fails with `StorageFull`.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.lock_disk().capacity = capacity;
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock_disk().get_used_bytes()
    }

    /// Returns the total length of all reads so far.
    pub fn get_read_bytes(&self) -> u64 {
        self.lock_disk().read_bytes
    }

    /// Returns the path and length of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let disk = self.lock_disk();
        let files = disk.names.iter().filter_map(|(path, node)| match node {
            Node::File(inode) => Some((path.clone(), disk.inodes[inode].bytes.len() as u64)),
            Node::Directory => None,
        });
        files.collect()
    }

    /// Inverts the byte at `offset` of a file.
    pub fn corrupt_byte(&self, path: &Path, offset: u64) -> io::Result<()> {
        let mut disk = self.lock_disk();
        let inode = disk.find_file(path)?;
        let byte = disk.get_inode(inode).bytes.get_mut(offset as usize);
        *byte.ok_or(ErrorKind::UnexpectedEof)? ^= 0xff;
        Ok(())
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        if is_root(path) || disk.names.contains_key(path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        disk.change_name(Node::Directory, None, Some(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.lock_disk();
        disk.require_directory(path)?;
        let children = disk.names.keys().filter(|child| child.parent() == Some(path));
        Ok(children.filter_map(|child| Some(child.file_name()?.to_str()?.to_owned())).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let disk = &mut *self.lock_disk();
        disk.require_directory(path)?;
        disk.count_operation(path)?;
        for change in disk.unsynced_changes.extract_if(.., |change| change.affects_directory(path))
        {
            change.apply(&mut disk.durable_names);
        }
        disk.free_unreferenced_inodes();
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        let mut disk = self.lock_disk();
        disk.require_directory(path)?;
        if !disk.locks.insert(path.to_owned()) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let incarnation = disk.incarnation;
        Ok(Box::new(MemoryLock { file_system: self.clone(), path: path.to_owned(), incarnation }))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.lock_disk();
        if mode == OpenMode::Create && !disk.names.contains_key(path) {
            let inode = disk.next_inode;
            disk.change_name(Node::File(inode), None, Some(path))?;
            disk.next_inode += 1;
            disk.inodes.insert(inode, Inode::default());
        }
        let inode = disk.find_file(path)?;
        if mode == OpenMode::Create {
            disk.count_operation(path)?;
            disk.get_inode(inode).set_length(0);
        }
        disk.get_inode(inode).handle_count += 1;
        let incarnation = disk.incarnation;
        Ok(Arc::new(MemoryFile {
            file_system: self.clone(),
            path: path.into(),
            inode,
            incarnation,
            mode,
        }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        if disk.require_directory(from).is_ok() {
            return disk.rename_directory(from, to);
        }
        let inode = disk.find_file(from)?;
        disk.change_name(Node::File(inode), Some(from), Some(to))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.lock_disk().remove_directory(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        let inode = disk.find_file(path)?;
        disk.change_name(Node::File(inode), Some(path), None)
    }

    fn read_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        let disk = self.lock_disk();
        Ok(disk
            .capacity
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(disk.get_used_bytes())))
    }

    fn map_machine_memory(
        &self,
        directory: &Path,
        name: &str,
        word_count: usize,
    ) -> io::Result<super::MachineMemory> {
        let allocate = || super::MachineMemory::allocate(word_count);
        Ok(self
            .lock_disk()
            .machine_memory
            .entry(directory.join(name))
            .or_insert_with(allocate)
            .clone())
    }

    fn read_boot_id(&self) -> io::Result<String> {
        Ok(self.lock_disk().power_loss_count.to_string())
    }
}

struct MemoryLock {
    file_system: MemoryFileSystem,
    path: PathBuf,
    incarnation: u64,
}

impl Drop for MemoryLock {
    fn drop(&mut self) {
        let mut disk = self.file_system.lock_disk();
        if disk.incarnation == self.incarnation {
            disk.locks.remove(&self.path);
        }
    }
}
