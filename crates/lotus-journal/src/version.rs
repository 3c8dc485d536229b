//! The format in which a data directory was last opened.

use std::path::Path;
use std::sync::Arc;

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, decode_file_version};
use crate::log::manifest::Manifest;
use crate::store::LOG_DIRECTORY;
use crate::{FileSystem, Identity};

/// Returns the format version of the manifest, which every open replaces, unless that file is
/// missing, damaged or another node's. It neither locks nor changes `directory`.
pub fn read_format_version(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
) -> Option<u16> {
    let log = Directory::new(file_system, directory, identity).get_child(LOG_DIRECTORY);
    let bytes = log.read_file(Manifest::find_name(&log).ok()??).ok()?.0;
    decode_file_version(&bytes, FileLabel::new(FileKind::Manifest, identity))
}
