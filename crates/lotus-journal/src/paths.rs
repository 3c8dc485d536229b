//! The subdirectories of a data directory, for callers that undo a failed creation or restore.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::directory::Directory;
use crate::store::{LOG_DIRECTORY, get_group_directory};
use crate::{GroupId, Identity, OsFileSystem};

/// Returns the directory of the manifest and the segments.
pub fn get_log_path(data_directory: &Path) -> PathBuf {
    data_directory.join(LOG_DIRECTORY)
}

/// Returns the directory of the archive of `group`.
pub fn get_archive_path(data_directory: &Path, group: GroupId) -> PathBuf {
    let root = Directory::new(Arc::new(OsFileSystem), data_directory, Identity::default());
    get_group_directory(&root, group).path
}
