//! The files of a data directory that belong to no group and are replaced as a whole.

use std::path::Path;
use std::sync::Arc;

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, encode_file_header};
use crate::{Error, FileSystem, Identity, OpenMode, Result};

pub(crate) const AMENDMENTS_FILE_NAME: &str = "amendments";
const FILE_NAME: &str = "state";
const CHANGES_FILE_NAME: &str = "recent-state";
const FOUNDING_FILE_NAME: &str = "founding";
/// The file of [`StateFile::write_recoveries`].
pub const RECOVERIES_FILE_NAME: &str = "recoveries";
/// Allocated space for one write of that file on a full disk. Its contents are never read.
pub const SPARE_FILE_NAME: &str = "spare";
/// Enough for 200 recoveries.
const SPARE_FILE_SIZE: usize = 4096;
const PENDING_FILE_NAME: &str = "pending-state";
const POSITIONS_FILE_NAME: &str = "committed-positions";

/// The state that a node needs before it starts any group. Every method blocks.
#[derive(Clone)]
pub struct StateFile(pub(crate) Directory);

impl StateFile {
    /// Returns the state of the data directory `directory` without locking or reading it.
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path, identity: Identity) -> Self {
        Self(Directory::new(file_system, directory, identity))
    }

    /// Returns the verified contents, or `None` if the file was never written.
    pub fn read(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(FILE_NAME, self.get_label())
    }

    /// Replaces the contents atomically and durably.
    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(FILE_NAME, self.get_label(), bytes)
    }

    /// Returns what later entries say about the entries of a copy, if they say anything.
    pub fn read_amendments(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(AMENDMENTS_FILE_NAME, self.get_amendments_label())
    }

    pub(crate) fn write_amendments(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(AMENDMENTS_FILE_NAME, self.get_amendments_label(), bytes)
    }

    fn get_amendments_label(&self) -> FileLabel {
        FileLabel { index: 9, ..self.get_label() }
    }

    /// Returns the changes since an earlier [`write`](Self::write), if any were ever written.
    pub fn read_changes(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(CHANGES_FILE_NAME, self.get_changes_label())
    }

    /// Replaces those changes atomically and durably.
    pub fn write_changes(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(CHANGES_FILE_NAME, self.get_changes_label(), bytes)
    }

    /// Returns the values that were fixed at the cluster's creation, if they were recorded.
    pub fn read_founding_record(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(FOUNDING_FILE_NAME, self.get_founding_label())
    }

    /// Replaces that record atomically and durably.
    pub fn write_founding_record(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(FOUNDING_FILE_NAME, self.get_founding_label(), bytes)
    }

    /// Returns the restores and forced recoveries of the node's data, if there were any.
    pub fn read_recoveries(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(RECOVERIES_FILE_NAME, self.get_recoveries_label())
    }

    /// Replaces that list atomically and durably. A node connects to no peer before it has stored
    /// the list, so this succeeds once in each process even if the disk is full.
    pub fn write_recoveries(&self, bytes: &[u8]) -> Result<()> {
        let label = self.get_recoveries_label();
        match self.0.write_body(RECOVERIES_FILE_NAME, label, bytes) {
            Err(error) if error.is_disk_full() && self.has_file(SPARE_FILE_NAME)? => {
                let contents = [&encode_file_header(label, bytes), bytes].concat();
                let file = self.0.open_file(SPARE_FILE_NAME, OpenMode::Write)?;
                file.write_paced(&contents, 0)?;
                file.truncate(contents.len() as u64)?;
                self.0.publish_file(&file, RECOVERIES_FILE_NAME)
            }
            result => result,
        }
    }

    /// Allocates the file [`SPARE_FILE_NAME`], unless it exists or the disk is full.
    pub(crate) fn allocate_spare_file(&self) -> Result<()> {
        if self.has_file(SPARE_FILE_NAME)? {
            return Ok(());
        }
        // A file system may store zeros as a hole.
        let result = self.0.write_file(SPARE_FILE_NAME, [&[0xc3; SPARE_FILE_SIZE][..]]);
        result.or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) })
    }

    fn get_recoveries_label(&self) -> FileLabel {
        FileLabel { index: 24, ..self.get_label() }
    }

    /// Returns the committed positions of all groups that the node has heard of, if it stored any.
    pub fn read_committed_positions(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(POSITIONS_FILE_NAME, self.get_positions_label())
    }

    /// Replaces those positions atomically and durably.
    pub fn write_committed_positions(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(POSITIONS_FILE_NAME, self.get_positions_label(), bytes)
    }

    /// Returns the changes that wait for the control group, if any were ever written.
    pub fn read_pending_values(&self) -> Result<Option<Vec<u8>>> {
        self.read_file(PENDING_FILE_NAME, self.get_pending_label())
    }

    /// Replaces those changes atomically and durably.
    pub fn write_pending_values(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(PENDING_FILE_NAME, self.get_pending_label(), bytes)
    }

    fn get_pending_label(&self) -> FileLabel {
        FileLabel { index: 34, ..self.get_label() }
    }

    /// Verifies the state, its changes and the founding record, which must exist if `is_required`.
    pub fn verify_files(&self, is_required: bool) -> Result<()> {
        for (name, contents) in [
            (FILE_NAME, self.read()),
            (CHANGES_FILE_NAME, self.read_changes()),
            (FOUNDING_FILE_NAME, self.read_founding_record()),
        ] {
            if contents?.is_none() && is_required {
                return Err(Error::new_damage(&self.0.path.join(name), "the file is missing"));
            }
        }
        Ok(())
    }

    pub(crate) fn check_compatibility(&self) -> Result<()> {
        self.0.check_compatibility(FILE_NAME, self.get_label())
    }

    fn has_file(&self, name: &str) -> Result<bool> {
        Ok(self.0.list_names()?.iter().any(|other| other == name))
    }

    fn read_file(&self, name: &str, label: FileLabel) -> Result<Option<Vec<u8>>> {
        self.has_file(name)?.then(|| self.0.read_body(name, label)).transpose()
    }

    fn get_positions_label(&self) -> FileLabel {
        FileLabel { index: 3, ..self.get_label() }
    }

    fn get_changes_label(&self) -> FileLabel {
        FileLabel { index: 2, ..self.get_label() }
    }

    fn get_founding_label(&self) -> FileLabel {
        FileLabel { index: 1, ..self.get_label() }
    }

    fn get_label(&self) -> FileLabel {
        FileLabel::new(FileKind::State, self.0.identity)
    }
}
