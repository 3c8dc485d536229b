//! The files of a data directory that belong to no group and are replaced as a whole.

use std::path::Path;
use std::sync::Arc;

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel};
use crate::{Error, FileSystem, Identity, Result};

pub(crate) const AMENDMENTS_FILE_NAME: &str = "amendments";
const FILE_NAME: &str = "state";
const CHANGES_FILE_NAME: &str = "recent-state";
const FOUNDING_FILE_NAME: &str = "founding";
/// The file of [`StateFile::write_recoveries`].
pub const RECOVERIES_FILE_NAME: &str = "recoveries";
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

    /// Replaces that list atomically and durably.
    pub fn write_recoveries(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(RECOVERIES_FILE_NAME, self.get_recoveries_label(), bytes)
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

    fn read_file(&self, name: &str, label: FileLabel) -> Result<Option<Vec<u8>>> {
        let is_present = self.0.list_names()?.iter().any(|other| other == name);
        is_present.then(|| self.0.read_body(name, label)).transpose()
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
