//! One directory of a store: durable file operations whose errors name the path.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::IoContext;
use crate::file_system::DirectoryLock;
use crate::format::{FileLabel, decode_file, encode_file_header};
use crate::location::is_location_marker;
use crate::open_file::OpenFile;
use crate::pacing::Pacing;
use crate::throttle::{PIECE_SIZE, Throttle};
use crate::{Error, FileSystem, Identity, OpenMode, Result};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";

#[derive(Clone)]
pub(crate) struct Directory {
    file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
    pub identity: Identity,
    pub pacing: Pacing,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path, identity: Identity) -> Self {
        Self { file_system, path: path.to_owned(), identity, pacing: Pacing::new() }
    }

    pub fn has_hung_read(&self) -> bool {
        self.file_system.has_hung_read(&self.path)
    }

    pub fn get_child(&self, name: &str) -> Self {
        Self { path: self.path.join(name), ..self.clone() }
    }

    pub fn with_path(&self, path: &Path) -> Self {
        Self { path: path.to_owned(), ..self.clone() }
    }

    /// Returns the same directory, for writers that copy history.
    pub fn with_bulk_pacing(&self) -> Self {
        Self { pacing: self.pacing.to_bulk(), ..self.clone() }
    }

    /// Creates the directory and its missing ancestors, and makes its name durable.
    pub fn create(&self) -> Result<()> {
        if self.path.file_name().is_none() {
            return Ok(());
        }
        let parent = self.path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let parent = Self { path: parent.unwrap_or(Path::new(".")).to_owned(), ..self.clone() };
        let mut result = self.file_system.create_directory(&self.path);
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            parent.create()?;
            result = self.file_system.create_directory(&self.path);
        }
        if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::AlreadyExists) {
            return result.add_context("create", &self.path);
        }
        // Also if it existed: the process that created it may have ended before this sync.
        parent.sync()
    }

    pub fn sync(&self) -> Result<()> {
        self.file_system.sync_directory(&self.path).add_context("sync", &self.path)
    }

    pub fn lock(&self) -> Result<DirectoryLock> {
        match self.file_system.lock_directory(&self.path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(Error::Locked { path: self.path.clone() })
            }
            result => result.add_context("lock", &self.path),
        }
    }

    pub fn map_machine_memory(
        &self,
        name: &str,
        word_count: usize,
    ) -> Result<crate::MachineMemory> {
        let Identity { cluster_id, node_id } = self.identity;
        let name = format!("{cluster_id}-{node_id}-{name}");
        (self.file_system.map_machine_memory(&self.path, &name, word_count))
            .add_context("map the machine's memory for", &self.path)
    }

    pub fn identify_location(&self) -> Result<Option<String>> {
        self.file_system.identify_location(&self.path).add_context("locate", &self.path)
    }

    pub fn read_boot_id(&self) -> Result<String> {
        self.file_system.read_boot_id().add_context("read the boot id for", &self.path)
    }

    pub fn read_available_bytes(&self) -> Result<u64> {
        self.file_system.read_available_bytes(&self.path).add_context("measure", &self.path)
    }

    /// Returns the sorted names. A missing directory is empty.
    pub fn list_names(&self) -> Result<Vec<String>> {
        match self.file_system.list_directory(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result.add_context("list", &self.path),
        }
    }

    /// Returns the sorted numbers of all names that consist of `prefix` and a number.
    pub fn list_numbers<T: std::str::FromStr + Ord>(&self, prefix: &str) -> Result<Vec<T>> {
        let names = self.list_names()?;
        let mut numbers: Vec<T> =
            names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect();
        numbers.sort();
        Ok(numbers)
    }

    pub fn open_file(&self, name: &str, mode: OpenMode) -> Result<OpenFile> {
        let path = self.path.join(name);
        let file = match self.file_system.open_file(&path, mode) {
            Err(error) if error.kind() == ErrorKind::NotFound && mode == OpenMode::Read => {
                return Err(Error::new_damage(&path, "the file is missing"));
            }
            result => result.add_context("open", &path)?,
        };
        Ok(OpenFile { file, path, pacing: self.pacing.clone() })
    }

    /// Reads a file that is expected to exist. An unreadable page reads as zeros and is also returned
    /// as damage, because at the end of the write-ahead log it would pass for a torn tail.
    pub fn read_file(&self, name: &str) -> Result<(Vec<u8>, Option<Error>)> {
        let handle = self.open_file(name, OpenMode::Read)?;
        let mut bytes = vec![0; handle.get_length()? as usize];
        let (mut throttle, mut unreadable_offset) = (Throttle::new(), None);
        for (piece, offset) in bytes.chunks_mut(PIECE_SIZE).zip((0..).step_by(PIECE_SIZE)) {
            unreadable_offset = unreadable_offset.or(handle.read_pages(piece, offset)?);
            throttle.complete_piece();
        }
        let detail = unreadable_offset.map(|offset| format!("offset {offset} has a bad sector"));
        Ok((bytes, detail.map(|detail| Error::new_damage(&handle.path, detail))))
    }

    /// Fails if the file has an intact header of another format version, node or cluster.
    pub fn check_compatibility(&self, name: &str, label: FileLabel) -> Result<()> {
        match self.open_file(name, OpenMode::Read).and_then(|handle| handle.read_header(label)) {
            Err(error) if !error.is_damage() => Err(error),
            _ => Ok(()),
        }
    }

    /// Reads and verifies a file that [`write_body`](Self::write_body) wrote.
    pub fn read_body(&self, name: &str, label: FileLabel) -> Result<Vec<u8>> {
        decode_file(&self.read_file(name)?.0, label, &self.path.join(name)).map(<[u8]>::to_vec)
    }

    /// Atomically and durably writes a file with a checksummed body.
    pub fn write_body(&self, name: &str, label: FileLabel, body: &[u8]) -> Result<()> {
        self.write_file(name, [&encode_file_header(label, body), body])
    }

    /// Atomically and durably writes a file that consists of `parts`.
    pub fn write_file<'a>(
        &self,
        name: &str,
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let file = self.open_file(&temporary_name, OpenMode::Create)?;
        let mut offset = 0;
        for part in parts {
            if let Err(error) = file.write_paced(part, offset) {
                if error.is_disk_full() {
                    self.remove_file(&temporary_name)?;
                }
                return Err(error);
            }
            offset += part.len() as u64;
        }
        self.publish_file(&file, name)
    }

    /// Syncs a temporary file, evicts it from the page cache and durably gives it its `name`.
    pub fn publish_file(&self, file: &OpenFile, name: &str) -> Result<()> {
        file.sync()?;
        file.evict_cache()?;
        self.rename_path(&file.path, name)
    }

    /// Durably renames a file within the directory.
    pub fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        self.rename_path(&self.path.join(from), to)
    }

    /// Moves a file or directory here, and makes its new name durable.
    pub fn rename_path(&self, from: &Path, to: &str) -> Result<()> {
        self.file_system.rename_file(from, &self.path.join(to)).add_context("rename", from)?;
        self.sync()
    }

    /// Gives the file `name` of `source` that name here too. The link is not durable yet.
    pub fn link_file(&self, source: &Self, name: &str) -> Result<()> {
        let path = source.path.join(name);
        self.file_system.link_file(&path, &self.path.join(name)).add_context("link", &path)
    }

    /// Removes the directory, if it exists and is empty. The removal need not be durable.
    pub fn remove_if_empty(&self) -> Result<()> {
        use ErrorKind::{AlreadyExists, DirectoryNotEmpty, NotFound};
        match self.file_system.remove_directory(&self.path) {
            Err(error) if matches!(error.kind(), NotFound | DirectoryNotEmpty | AlreadyExists) => {
                Ok(())
            }
            result => result.add_context("remove", &self.path),
        }
    }

    /// Durably removes a file, if it exists.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        if self.unlink_file(name)? { self.sync() } else { Ok(()) }
    }

    /// Removes a file without a sync, and returns whether it existed.
    pub fn unlink_file(&self, name: &str) -> Result<bool> {
        let path = self.path.join(name);
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => result.add_context("remove", &path).map(|()| true),
        }
    }

    pub fn is_temporary(name: &str) -> bool {
        name.ends_with(TEMPORARY_SUFFIX)
    }

    /// Removes what interrupted calls of [`write_file`](Self::write_file) left.
    pub fn remove_temporary_files(&self) -> Result<()> {
        let names = self.list_names()?;
        let mut temporary_names =
            names.iter().filter(|name| Self::is_temporary(name) && !is_location_marker(name));
        temporary_names.try_for_each(|name| self.remove_file(name))
    }

    /// Renames a file to `damaged-N-NAME`. Nothing reads or removes it again.
    pub fn quarantine_file(&self, name: &str) -> Result<()> {
        self.rename_file(name, &self.find_quarantine_name(name)?)
    }

    /// Like [`quarantine_file`](Self::quarantine_file), but also keeps the original.
    pub fn quarantine_copy(&self, name: &str) -> Result<()> {
        let bytes = self.open_file(name, OpenMode::Read)?.read_range(0, u64::MAX)?;
        self.write_file(&self.find_quarantine_name(name)?, [&bytes[..]])
    }

    pub fn find_quarantine_name(&self, name: &str) -> Result<String> {
        let names = self.list_names()?;
        let new_name = (1..)
            .map(|number| format!("damaged-{number}-{name}"))
            .find(|candidate| !names.contains(candidate))
            .expect("the range is unbounded");
        tracing::warn!(directory = %self.path.display(), "keeping {name} as {new_name}");
        Ok(new_name)
    }
}
