//! Examining the copies that were made earlier, and setting aside those that cannot serve.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use super::copy::STEP_BYTES;
use super::{Archive, scan_archive};
use crate::directory::Directory;
use crate::log::manifest::Manifest;
use crate::restore::find_owner;
use crate::store::{LOG_DIRECTORY, get_group_directory};
use crate::{Entry, Error, Result, StateFile, get_fork_count};

/// What the directory of a copy holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyState {
    /// Nothing, or a copy that can be resumed.
    Unfinished,
    /// The manifest of the expected copy.
    Finished,
    /// An unreadable manifest.
    Damaged,
    /// Other entries, such as those of a history that a forced recovery has discarded.
    Superseded,
}

/// Reads a finished copy back, in steps.
pub struct CopyCheck {
    copy: Archive,
    indexes: RangeInclusive<u64>,
}

impl CopyCheck {
    /// Reads the next part, and returns whether more remain. The error for a defect of the copy
    /// [is unavailable](Error::is_unavailable).
    pub fn check_part(&mut self) -> Result<bool> {
        let (index, path) = (*self.indexes.start(), self.copy.0.directory.path.clone());
        let last =
            self.copy.read(index, STEP_BYTES)?.pop().ok_or(Error::Missing { path, index })?;
        self.indexes = last.index + 1..=*self.indexes.end();
        Ok(!self.indexes.is_empty())
    }
}

impl Archive {
    fn open_copy(&self, root: &Directory) -> Result<Self> {
        let directory = get_group_directory(root, self.0.group);
        let scan = scan_archive(&directory, self.0.group).map_err(Error::convert_wrong_identity)?;
        Ok(Self::new(directory, self.0.group, None, Some(&scan)))
    }

    fn read_entry(&self, index: u64) -> Result<Entry> {
        let path = self.0.directory.path.clone();
        self.read(index, 1)?.pop().ok_or(Error::Missing { path, index })
    }

    /// Returns whether both archives have the same entry at `index`, and so the same history.
    pub fn shares_entry(&self, other: &Self, index: u64) -> Result<bool> {
        let (own, other) = (self.read_entry(index)?, other.read_entry(index)?);
        Ok((own.term, own.data) == (other.term, other.data))
    }

    /// Compares what `path` holds with a copy of `indexes`, without reading all of it.
    pub fn inspect_copy(&self, path: &Path, indexes: &RangeInclusive<u64>) -> Result<CopyState> {
        let root = self.0.directory.with_path(path);
        let log = root.get_child(LOG_DIRECTORY);
        if !Manifest::is_present(&log)? {
            let copy = self.open_copy(&root)?;
            let index = copy.get_last_position().index;
            let is_prefix = copy.list_snapshots().iter().all(|index| index == indexes.start())
                && (index == 0 || (indexes.contains(&index) && self.shares_entry(&copy, index)?));
            return Ok(if is_prefix { CopyState::Unfinished } else { CopyState::Superseded });
        }
        let end = match Manifest::read(&log) {
            Err(error) if error.is_damage() => return Ok(CopyState::Damaged),
            result => result?.groups.remove(&self.0.group).unwrap_or_default().base,
        };
        let is_expected = end.index == *indexes.end()
            && (get_fork_count(end.term) == get_fork_count(self.get_last_position().term)
                || self.read_entry(end.index)?.term == end.term);
        Ok(if is_expected { CopyState::Finished } else { CopyState::Superseded })
    }

    /// Starts to verify that the copy in `path` has `indexes`, and verifies its snapshot. It fails
    /// as [`CopyCheck::check_part`] does.
    pub fn start_copy_check(&self, path: &Path, indexes: RangeInclusive<u64>) -> Result<CopyCheck> {
        let (copy, index) = (self.open_copy(&self.0.directory.with_path(path))?, *indexes.start());
        if copy.get_coverage().first_index != index {
            return Err(Error::Missing { path: path.to_owned(), index });
        } else if index > 1 {
            copy.verify_snapshot(index)?;
        }
        Ok(CopyCheck { copy, indexes })
    }

    /// Stores with the copy in `path` what later entries say about its own, unless it has that.
    pub fn write_copy_amendments(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let file = StateFile(self.0.directory.with_path(path));
        if file.read_amendments().ok().flatten().as_deref() != Some(bytes) {
            file.0.create()?;
            file.write_amendments(bytes)?;
        }
        Ok(())
    }

    /// Opens the finished and readable copies that any node of this cluster has made of this group,
    /// two levels below `directory`. `prefixes` start the names at those levels. This node's come first.
    pub fn open_copies(
        &self,
        directory: &Path,
        prefixes: [&str; 2],
    ) -> Result<Vec<(PathBuf, Self)>> {
        let list_children = |parent: &Directory, prefix: &str| {
            let names = parent.list_names()?.into_iter().filter(|name| name.starts_with(prefix));
            Ok::<_, Error>(Vec::from_iter(names.map(|name| parent.get_child(&name))))
        };
        let open_finished = |mut root: Directory| {
            let owner = find_owner(&root).ok()?;
            root.identity = owner.filter(|owner| owner.cluster_id == root.identity.cluster_id)?;
            Some((root.path.clone(), self.open_copy(&root).ok()?))
        };
        let parents = list_children(&self.0.directory.with_path(directory), prefixes[0])?;
        // A file can have such a name too.
        let roots = parents.iter().flat_map(|parent| list_children(parent, prefixes[1])).flatten();
        let mut copies = Vec::from_iter(roots.filter_map(open_finished));
        copies.sort_by_key(|(_, copy)| copy.0.directory.identity != self.0.directory.identity);
        Ok(copies)
    }

    /// Returns whether this archive shows that a fork has discarded the last entry of `copy`.
    pub fn supersedes_copy(&self, copy: &Self) -> bool {
        let (end, copy_end) = (self.get_last_position(), copy.get_last_position());
        get_fork_count(copy_end.term) < get_fork_count(end.term)
            && copy_end.index > 0
            && (copy_end.index > end.index
                || matches!(self.shares_entry(copy, copy_end.index), Ok(false)))
    }

    /// Moves the copy `DAY/NAME` to `PREFIX-K-DAY/NAME`, with the lowest K that is free.
    pub fn set_copy_aside(&self, path: &Path, prefix: &str) -> Result<()> {
        let get_name = |path: &Path| path.file_name().unwrap_or_default().display().to_string();
        let parent = self.0.directory.with_path(path.parent().unwrap_or(path));
        let (name, parent_name) = (get_name(path), get_name(&parent.path));
        for number in 1_u64.. {
            let target_name = format!("{prefix}-{number}-{parent_name}");
            let target = parent.with_path(&parent.path.with_file_name(target_name));
            if !target.list_names()?.contains(&name) {
                tracing::warn!("moving {} to {}", path.display(), target.path.display());
                target.create()?;
                match target.rename_path(path, &name) {
                    // Another replica has moved it.
                    Err(error) if error.is_not_found() => {}
                    result => result?,
                }
                break;
            }
        }
        parent.sync()
    }
}
