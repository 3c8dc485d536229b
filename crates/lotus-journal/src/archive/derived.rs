//! Files that the application can compute again from the entries. They are never synced, so the
//! application must verify whatever it reads.

use std::ops::Range;

use super::Archive;
use crate::open_file::OpenFile;
use crate::{ClusterId, Error, OpenMode, Result};

const NAME_PREFIX: &str = "output-";

/// An open derived file.
pub struct DerivedFile {
    handle: OpenFile,
    length: u64,
}

impl DerivedFile {
    /// Returns the bytes at `offsets`. A file that lacks them is damaged.
    pub fn read_range(&self, offsets: Range<u64>) -> Result<Vec<u8>> {
        if offsets.is_empty() || offsets.end > self.length {
            return Err(self.create_damage_error());
        }
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        match self.handle.read_at(&mut bytes, offsets.start) {
            // A writer has replaced the file.
            Err(_) if self.handle.get_length()? < offsets.end => Err(self.create_damage_error()),
            result => result.map(|()| bytes),
        }
    }

    /// Returns the error for contents that fail the application's check.
    pub fn create_damage_error(&self) -> Error {
        crate::format::new_body_damage(&self.handle.path)
    }
}

impl Archive {
    /// Returns the cluster that the archive belongs to.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.0.directory.identity.cluster_id
    }

    /// Returns whether `factor` times `disk_reserve_size` is available.
    pub fn has_spare_space(&self, factor: u64) -> Result<bool> {
        let reserve_size = self.prepare_write()?.disk_reserve_size;
        Ok(self.0.directory.read_available_bytes()? >= reserve_size.saturating_mul(factor))
    }

    /// Returns the sorted names of the derived files.
    pub fn list_derived_files(&self) -> Result<Vec<String>> {
        let names = self.0.directory.list_names()?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)).map(Into::into).collect())
    }

    /// Opens a derived file. A missing one is damaged.
    pub fn open_derived_file(&self, name: &str) -> Result<DerivedFile> {
        let handle = self.0.directory.open_file(&format!("{NAME_PREFIX}{name}"), OpenMode::Read)?;
        Ok(DerivedFile { length: handle.get_length()?, handle })
    }

    /// Writes a derived file that consists of `parts`. Returns false if the disk is full.
    pub fn write_derived_file(&self, name: &str, parts: &[&[u8]]) -> Result<bool> {
        self.prepare_write()?;
        let write_parts = |handle: OpenFile| {
            parts.iter().try_fold(0, |offset, part| {
                handle.write_paced(part, offset).map(|()| offset + part.len() as u64)
            })
        };
        let directory = self.0.directory.with_bulk_pacing();
        match directory
            .open_file(&format!("{NAME_PREFIX}{name}"), OpenMode::Create)
            .and_then(write_parts)
        {
            Err(error) if error.is_disk_full() => self.remove_derived_file(name).map(|()| false),
            result => result.map(|_| true),
        }
    }

    /// Removes a derived file, if it exists. It may return after a loss of power.
    pub fn remove_derived_file(&self, name: &str) -> Result<()> {
        self.0.directory.unlink_file(&format!("{NAME_PREFIX}{name}")).map(drop)
    }
}
