//! Filling a new cluster's stores from copies of another cluster's archives.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use crate::directory::Directory;
use crate::log::manifest::Manifest;
use crate::store::{LOG_DIRECTORY, get_group_directory};
use crate::{
    Archive, ArchiveCopy, Entry, Error, FileSystem, GroupId, Identity, LogPosition, Result,
};

/// Returns the owner of a data directory or copy, or `None` if it has no manifest yet.
pub fn read_identity(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
) -> Result<Option<Identity>> {
    find_owner(&Directory::new(file_system, directory, Identity::default()))
}

pub(crate) fn find_owner(root: &Directory) -> Result<Option<Identity>> {
    let log = root.get_child(LOG_DIRECTORY);
    if !Manifest::is_present(&log)? {
        return Ok(None);
    }
    match Manifest::read(&log) {
        Err(Error::WrongIdentity { actual, .. }) => Ok(Some(actual)),
        result => result.map(|_| Some(log.identity)),
    }
}

/// Gives each group of a store that was created and never opened the retained history of its
/// element of `archives`, if it has one. All replicas of a group must get the same archive.
pub fn restore_store(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
    archives: &BTreeMap<GroupId, Archive>,
) -> Result<()> {
    fill_store(Directory::new(file_system, directory, identity), archives, None)
}

/// Like [`restore_store`], for groups that continue the histories of `archives` without a fork. Each
/// gets one more entry, whose data `create_entry` derives from the position of its archive's last.
pub fn continue_store(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
    archives: &BTreeMap<GroupId, Archive>,
    create_entry: fn(LogPosition) -> Vec<u8>,
) -> Result<()> {
    fill_store(Directory::new(file_system, directory, identity), archives, Some(create_entry))
}

fn fill_store(
    root: Directory,
    archives: &BTreeMap<GroupId, Archive>,
    create_entry: Option<fn(LogPosition) -> Vec<u8>>,
) -> Result<()> {
    let (_lock, log) = (root.lock()?, root.get_child(LOG_DIRECTORY));
    let mut manifest = Manifest::read(&log)?;
    let mut is_used = manifest.first_generation.is_some();
    for group in manifest.groups.keys() {
        is_used |= !get_group_directory(&root, *group).list_names()?.is_empty();
    }
    if is_used {
        return Err(Error::AlreadyExists { path: root.path });
    }
    if archives.is_empty() {
        return Ok(());
    }
    // A node whose restore is interrupted must not start as a founder with a shorter log.
    let mut interrupted = manifest.clone();
    interrupted.groups.values_mut().for_each(|stored| stored.is_damaged = true);
    interrupted.write(&log)?;
    for (group, stored) in &mut manifest.groups {
        let Some(archive) = archives.get(group) else { continue };
        let end @ LogPosition { term, index } = archive.get_last_position();
        let tail = Vec::from_iter(create_entry.map(|create_entry| Entry {
            index: index + 1,
            term,
            data: create_entry(end).into(),
            ..Entry::default()
        }));
        let indexes = archive.get_coverage().first_index..=index + tail.len() as u64;
        let mut copy = ArchiveCopy::start(archive, root.clone(), indexes, tail)?;
        copy.configuration = Some(stored.base_configuration);
        while copy.copy_part()? {}
        *stored = copy.get_stored_group();
        stored.hard_state.term = match create_entry {
            Some(_) => term + 1,
            None => crate::get_next_fork_term(term),
        };
        stored.hard_state.vote = crate::HardState::INITIAL_VOTE;
    }
    manifest.write(&log)
}
