//! Detects the loss of appends that completed without a sync, under `Durability::Written`.
//!
//! Invariant: while a completed append may be only in the page cache, the log's directory durably
//! holds an empty file `unsynced-BOOT_ID`. An open that finds the marker of another boot cannot
//! tell what reached the disk. The marker of the current boot means that nothing was lost.

use crate::Result;
use crate::directory::Directory;

const MARKER_PREFIX: &str = "unsynced-";

fn list_markers(directory: &Directory) -> Result<Vec<String>> {
    let mut names = directory.list_names()?;
    names.retain(|name| name.starts_with(MARKER_PREFIX) && !Directory::is_temporary(name));
    Ok(names)
}

fn get_current_name(directory: &Directory) -> Result<String> {
    Ok(format!("{MARKER_PREFIX}{}", directory.read_boot_id()?))
}

/// Returns whether the machine has rebooted while the log may have had unsynced appends.
pub(crate) fn has_stale_marker(directory: &Directory) -> Result<bool> {
    for name in list_markers(directory)? {
        if name != get_current_name(directory)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Call it before the first append that completes without a sync.
pub(crate) fn write_marker(directory: &Directory) -> Result<()> {
    directory.write_file(&get_current_name(directory)?, [])
}

/// Call it only when every completed append is synced, or the manifest has recorded the loss.
pub(crate) fn remove_markers(directory: &Directory) -> Result<()> {
    list_markers(directory)?.iter().try_for_each(|name| directory.remove_file(name))
}
