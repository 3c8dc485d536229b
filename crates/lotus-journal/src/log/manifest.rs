//! The state of all groups when the store was last opened. It is replaced atomically.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, decode_value, encode_value};
use crate::{Error, GroupId, Result, StoredGroup};

pub(crate) const MANIFEST_NAME: &str = "manifest";
/// The manifest of a store that was never opened. With a name of its own, a copy of that store
/// replaces no file of a used one.
pub(crate) const INITIAL_MANIFEST_NAME: &str = "initial-manifest";

/// The largest valid generation. It leaves room for arithmetic.
pub(super) const MAX_GENERATION: u64 = 1 << 62;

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
    /// Returns the name of the manifest that is in effect, if there is one.
    pub fn find_name(directory: &Directory) -> Result<Option<&'static str>> {
        let names = directory.list_names()?;
        let is_present = |candidate: &&str| names.iter().any(|name| name == candidate);
        Ok([MANIFEST_NAME, INITIAL_MANIFEST_NAME].into_iter().find(is_present))
    }

    pub fn is_present(directory: &Directory) -> Result<bool> {
        Ok(Self::find_name(directory)?.is_some())
    }

    pub fn read(directory: &Directory) -> Result<Self> {
        let label = FileLabel::new(FileKind::Manifest, directory.identity);
        let name = Self::find_name(directory)?.unwrap_or(MANIFEST_NAME);
        let body = directory.read_body(name, label)?;
        let new_damage = |detail| Error::new_damage(&directory.path.join(name), detail);
        let manifest: Self =
            decode_value(&mut &body[..]).map_err(|error| new_damage(error.to_string()))?;
        let (quarantine, first) =
            (manifest.quarantine_generation, manifest.first_generation.unwrap_or(0));
        // Otherwise an open would quarantine the segment that it has just created.
        if !(quarantine..=MAX_GENERATION).contains(&first) {
            let detail =
                format!("first_generation {first} is outside {quarantine}..={MAX_GENERATION}");
            return Err(new_damage(detail));
        }
        Ok(manifest)
    }

    /// Replaces the manifest that is in effect.
    pub fn write(&self, directory: &Directory) -> Result<()> {
        self.write_as(directory, Self::find_name(directory)?.unwrap_or(MANIFEST_NAME))
    }

    pub fn write_as(&self, directory: &Directory, name: &str) -> Result<()> {
        let mut body = Vec::new();
        encode_value(self, &mut body);
        let label = FileLabel::new(FileKind::Manifest, directory.identity);
        directory.write_body(name, label, &body)
    }

    /// Returns the state of a group that `groups` lacks.
    pub fn get_absent_group(&self) -> StoredGroup {
        StoredGroup { is_damaged: self.is_damaged, ..StoredGroup::default() }
    }
}
