//! The state of all groups when the store was last opened. It is replaced atomically.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, decode_value, encode_value};
use crate::{Error, GroupId, Result, StoredGroup};

pub(crate) const MANIFEST_NAME: &str = "manifest";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The segment in which the stream starts; `None` until the store is first opened.
    pub first_generation: Option<u64>,
    /// Segments of lower generations were in use when damage was found, and are never recycled.
    pub quarantine_generation: u64,
    /// Whether damage may have erased every trace of a group that `groups` lacks.
    pub is_damaged: bool,
    pub groups: BTreeMap<GroupId, StoredGroup>,
}

impl Manifest {
    pub fn is_present(directory: &Directory) -> Result<bool> {
        Ok(directory.list_names()?.iter().any(|name| name == MANIFEST_NAME))
    }

    pub fn read(directory: &Directory) -> Result<Self> {
        let label = FileLabel::new(FileKind::Manifest, directory.identity);
        let body = directory.read_body(MANIFEST_NAME, label)?;
        decode_value(&mut &body[..]).map_err(|error| {
            Error::new_damage(&directory.path.join(MANIFEST_NAME), error.to_string())
        })
    }

    pub fn write(&self, directory: &Directory) -> Result<()> {
        let mut body = Vec::new();
        encode_value(self, &mut body);
        let label = FileLabel::new(FileKind::Manifest, directory.identity);
        directory.write_body(MANIFEST_NAME, label, &body)
    }

    /// Returns the state of a group that `groups` lacks.
    pub fn get_absent_group(&self) -> StoredGroup {
        StoredGroup { is_damaged: self.is_damaged, ..StoredGroup::default() }
    }
}
