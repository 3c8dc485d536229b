//! The archives of one data directory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use super::{Archive, ArchiveScan, lock};
use crate::directory::Directory;
use crate::store::get_group_directory;
use crate::{GroupId, StoreOptions};

/// Provides the one [`Archive`] of each group, including groups that the directory lacks so far.
#[derive(Clone)]
pub struct Archives {
    root: Directory,
    options: Option<StoreOptions>,
    archives: Arc<Mutex<BTreeMap<GroupId, Archive>>>,
    moved_groups: Arc<Mutex<Vec<GroupId>>>,
}

impl Archives {
    pub(crate) fn new(
        root: Directory,
        options: Option<StoreOptions>,
        scans: &BTreeMap<GroupId, ArchiveScan>,
        moved_groups: Vec<GroupId>,
    ) -> Self {
        let archives = scans.iter().map(|(&group, scan)| {
            (group, Archive::new(get_group_directory(&root, group), group, options, Some(scan)))
        });
        let archives = Arc::new(Mutex::new(archives.collect()));
        Self { root, options, archives, moved_groups: Arc::new(Mutex::new(moved_groups)) }
    }

    /// Returns whether the data of `group` has moved from another machine or path since the last
    /// [`remove_move_marker`](Self::remove_move_marker). Does not block on the disk.
    pub fn has_moved(&self, group: GroupId) -> bool {
        lock(&self.moved_groups).contains(&group)
    }

    /// Durably ends [`has_moved`](Self::has_moved) for `group`.
    pub fn remove_move_marker(&self, group: GroupId) -> crate::Result<()> {
        crate::location::remove_move_marker(&self.root, group)?;
        lock(&self.moved_groups).retain(|moved_group| *moved_group != group);
        Ok(())
    }

    /// Returns the words that outlive this process under `name`. Does not block on the disk.
    pub fn map_machine_memory(
        &self,
        name: &str,
        word_count: usize,
    ) -> crate::Result<crate::MachineMemory> {
        self.root.map_machine_memory(name, word_count)
    }

    /// Returns the archive of `group`. Does not block on the disk.
    pub fn get_archive(&self, group: GroupId) -> Archive {
        let new_archive =
            || Archive::new(get_group_directory(&self.root, group), group, self.options, None);
        lock(&self.archives).entry(group).or_insert_with(new_archive).clone()
    }
}
