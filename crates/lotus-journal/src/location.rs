//! Detects that a data directory has moved to another machine or path.
//!
//! The earlier location keeps a copy of the data and its [memory](crate::MachineMemory), which agree.
//! The log's directory holds an empty file `location-ID.tmp`. An open that does not find the current one
//! first writes an empty file `moved-GROUP` for each group, which that group's replica removes.
//!
//! 0.4.0 records no location, but each of its opens removes the marker as a temporary file. So a start
//! after 0.4.0 always counts as a move.

use std::collections::BTreeMap;

use crate::directory::{Directory, TEMPORARY_SUFFIX};
use crate::store::LOG_DIRECTORY;
use crate::{GroupId, HardState, Result, StoredGroup};

const LOCATION_PREFIX: &str = "location-";
const MOVE_PREFIX: &str = "moved-";

fn get_move_name(group: GroupId) -> String {
    format!("{MOVE_PREFIX}{group}")
}

pub(crate) fn is_location_marker(name: &str) -> bool {
    name.starts_with(LOCATION_PREFIX)
}

/// Records the location of the locked `root`, and marks `groups` if they have run at another.
pub(crate) fn record_location(
    root: &Directory,
    groups: &BTreeMap<GroupId, StoredGroup>,
) -> Result<()> {
    let Some(location) = root.identify_location()? else { return Ok(()) };
    let current_name = format!("{LOCATION_PREFIX}{location}{TEMPORARY_SUFFIX}");
    let log = root.get_child(LOG_DIRECTORY);
    let mut names = log.list_names()?;
    names.retain(|name| is_location_marker(name));
    if names == [current_name.as_str()] {
        return Ok(());
    }
    for (&group, StoredGroup { hard_state, .. }) in groups {
        if hard_state.term > 0 && hard_state.vote != HardState::INITIAL_VOTE {
            root.write_file(&get_move_name(group), [])?;
        }
    }
    names.iter().try_for_each(|name| log.remove_file(name))?;
    log.write_file(&current_name, [])
}

pub(crate) fn list_moved_groups(root: &Directory) -> Result<Vec<GroupId>> {
    Ok(root.list_numbers(MOVE_PREFIX)?.into_iter().map(GroupId).collect())
}

pub(crate) fn remove_move_marker(root: &Directory, group: GroupId) -> Result<()> {
    root.remove_file(&get_move_name(group))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::path::Path;
    use std::process::Command;
    use std::sync::Arc;

    use super::*;
    use crate::log::manifest::{MANIFEST_NAME, Manifest};
    use crate::{ClusterId, Identity, OsFileSystem, StoreOptions, open_store};

    const IDENTITY: Identity = Identity { cluster_id: ClusterId([7; 16]), node_id: 3 };
    const GROUP: GroupId = GroupId(5);

    /// Opens the store, and returns whether `GROUP` had a marker of a move.
    fn take_move_marker(directory: &Path) -> bool {
        let options = StoreOptions::for_simulation();
        let store = open_store(Arc::new(OsFileSystem), directory, IDENTITY, options).unwrap();
        let has_moved = store.get_archives().has_moved(GROUP);
        store.get_archives().remove_move_marker(GROUP).unwrap();
        has_moved
    }

    /// Creates a store in which `GROUP` has a term, and checks that a restart is no move.
    fn create_used_store(directory: &Path) {
        let log = Directory::new(Arc::new(OsFileSystem), &directory.join(LOG_DIRECTORY), IDENTITY);
        let hard_state = HardState { term: 1, ..HardState::default() };
        let groups = [(GROUP, StoredGroup { hard_state, ..StoredGroup::default() })].into();
        log.create().unwrap();
        Manifest { groups, ..Manifest::default() }.write_as(&log, MANIFEST_NAME).unwrap();
        assert_eq!([(); 3].map(|()| take_move_marker(directory)), [true, false, false]);
    }

    /// A container has the same machine id, host name and path on each host.
    #[test]
    fn marks_a_copy_at_the_same_path_as_moved() {
        let root = tempfile::tempdir().unwrap();
        let [directory, original] = ["data", "original"].map(|name| root.path().join(name));
        create_used_store(&directory);

        fs::rename(&directory, &original).unwrap();
        assert!(
            Command::new("cp").arg("-a").args([&original, &directory]).status().unwrap().success()
        );

        assert!(take_move_marker(&directory));
    }

    #[test]
    fn marks_a_directory_as_moved_after_an_earlier_release_has_opened_it() {
        let root = tempfile::tempdir().unwrap();
        create_used_store(root.path());

        // Each open of 0.4.0 does this.
        for file in fs::read_dir(root.path().join("log")).unwrap() {
            let path = file.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "tmp") {
                fs::remove_file(path).unwrap();
            }
        }

        assert!(take_move_marker(root.path()));
    }
}
