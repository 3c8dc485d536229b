//! Detects that a data directory has moved to another machine or path.
//!
//! The earlier location keeps a copy of the data and its [memory](crate::MachineMemory), which agree.
//! The directory holds an empty file `location-ID`. An open that does not find the current one first
//! writes an empty file `moved-GROUP` for each group, which that group's replica removes.

use std::collections::BTreeMap;

use crate::directory::Directory;
use crate::{GroupId, HardState, Result, StoredGroup};

const LOCATION_PREFIX: &str = "location-";
const MOVE_PREFIX: &str = "moved-";

fn get_move_name(group: GroupId) -> String {
    format!("{MOVE_PREFIX}{group}")
}

/// Records the location of the locked `root`, and marks `groups` if they have run at another.
pub(crate) fn record_location(
    root: &Directory,
    groups: &BTreeMap<GroupId, StoredGroup>,
) -> Result<()> {
    let Some(location) = root.identify_location()? else { return Ok(()) };
    let (current_name, mut names) = (format!("{LOCATION_PREFIX}{location}"), root.list_names()?);
    names.retain(|name| name.starts_with(LOCATION_PREFIX));
    if names == [current_name.as_str()] {
        return Ok(());
    }
    for (&group, StoredGroup { hard_state, .. }) in groups {
        if hard_state.term > 0 && hard_state.vote != HardState::INITIAL_VOTE {
            root.write_file(&get_move_name(group), [])?;
        }
    }
    names.iter().try_for_each(|name| root.remove_file(name))?;
    root.write_file(&current_name, [])
}

pub(crate) fn list_moved_groups(root: &Directory) -> Result<Vec<GroupId>> {
    Ok(root.list_numbers(MOVE_PREFIX)?.into_iter().map(GroupId).collect())
}

pub(crate) fn remove_move_marker(root: &Directory, group: GroupId) -> Result<()> {
    root.remove_file(&get_move_name(group))
}
