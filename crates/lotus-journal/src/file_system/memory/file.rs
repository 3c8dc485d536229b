//! An open file of a [`MemoryFileSystem`].

use std::io::{self, ErrorKind};
use std::sync::MutexGuard;

use super::inode::Inode;
use super::{Disk, MemoryFileSystem};
use crate::{File, OpenMode};

pub(super) struct MemoryFile {
    pub file_system: MemoryFileSystem,
    /// The name under which it was opened.
    pub path: std::path::PathBuf,
    pub inode: u64,
    pub incarnation: u64,
    pub mode: OpenMode,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.file_system.lock_disk();
        if disk.incarnation != self.incarnation {
            return Err(io::Error::other("the file was opened before a simulated crash"));
        }
        Ok(disk)
    }

    fn check_write_back(&self) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        let has_failed =
            disk.write_back_error.is_some() && disk.get_inode(self.inode).fail_write_back();
        disk.write_back_error.take_if(|_| has_failed).map_or(Ok(()), |kind| Err(kind.into()))
    }

    /// Applies `change`, which may extend the file to `length`.
    fn change_inode(&self, length: u64, change: impl FnOnce(&mut Inode)) -> io::Result<()> {
        if self.mode == OpenMode::Read {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let mut disk = self.lock_disk()?;
        disk.count_operation(&self.path)?;
        disk.reserve_length(self.inode, length)?;
        change(disk.get_inode(self.inode));
        Ok(())
    }
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.get_inode(self.inode).bytes.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.change_inode(length, |inode| inode.set_length(length as usize))
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        let range = offset as usize..offset as usize + buffer.len();
        disk.read_bytes += buffer.len() as u64;
        let inode = disk.get_inode(self.inode);
        if inode.unreadable_offset.is_some_and(|offset| range.contains(&offset)) {
            return Err(rustix::io::Errno::IO.into());
        }
        buffer.copy_from_slice(inode.bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        self.change_inode(end, |inode| inode.write_at(bytes, offset as usize))
    }

    fn write_back(&self, _offset: u64, _length: u64) -> io::Result<()> {
        self.check_write_back()
    }

    fn sync_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.change_inode(0, |inode| inode.sync_range(offset as usize..(offset + length) as usize))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.check_write_back()?;
        self.change_inode(0, Inode::sync_data)
    }

    fn evict_cache(&self, end_offset: u64) {
        if let Ok(mut disk) = self.lock_disk() {
            disk.get_inode(self.inode).evict_cache(end_offset as usize);
        }
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if let Ok(mut disk) = self.lock_disk() {
            disk.get_inode(self.inode).handle_count -= 1;
        }
    }
}
