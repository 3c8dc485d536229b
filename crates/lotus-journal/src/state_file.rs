//! One file of a data directory that belongs to no group and is replaced as a whole.

use crate::Result;
use crate::directory::Directory;
use crate::format::{FileKind, FileLabel};

const FILE_NAME: &str = "state";

/// The state that a node needs before it starts any group. Every method blocks.
#[derive(Clone)]
pub struct StateFile(pub(crate) Directory);

impl StateFile {
    /// Returns the verified contents, or `None` if the file was never written.
    pub fn read(&self) -> Result<Option<Vec<u8>>> {
        let is_present = self.0.list_names()?.iter().any(|name| name == FILE_NAME);
        is_present.then(|| self.0.read_body(FILE_NAME, self.get_label())).transpose()
    }

    /// Replaces the contents atomically and durably.
    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        self.0.write_body(FILE_NAME, self.get_label(), bytes)
    }

    pub(crate) fn check_compatibility(&self) -> Result<()> {
        self.0.check_compatibility(FILE_NAME, self.get_label())
    }

    fn get_label(&self) -> FileLabel {
        FileLabel::new(FileKind::State, self.0.identity)
    }
}
