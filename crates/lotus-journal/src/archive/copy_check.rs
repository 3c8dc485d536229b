//! Examining the copies that were made earlier, and setting aside those that cannot serve.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use super::copy::STEP_BYTES;
use super::{Archive, scan_archive, verify_file_list};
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

/// Reads a finished copy back, in steps, and compares it with its source.
pub struct CopyCheck {
    source: Archive,
    copy: Archive,
    indexes: RangeInclusive<u64>,
}

impl CopyCheck {
    /// Starts after the first index, for a copy that [omits](super::ArchiveCopy::omit_first_entry) that entry.
    pub fn skip_first_entry(self) -> Self {
        Self { indexes: self.indexes.start() + 1..=*self.indexes.end(), ..self }
    }

    /// Reads the next part, and returns the state of the copy once that is known. The error for a
    /// defect of the copy [is unavailable](Error::is_unavailable).
    pub fn check_part(&mut self) -> Result<Option<CopyState>> {
        let (index, path) = (*self.indexes.start(), self.copy.0.directory.path.clone());
        let entries = self.copy.read(index, STEP_BYTES)?;
        let last = entries.last().ok_or(Error::Missing { path, index })?;
        let expected = match self.source.read(index, STEP_BYTES) {
            // The source was damaged or replaced after the copy, whose last entry it shares.
            Err(error) if error.is_unavailable() => Vec::new(),
            result => result?,
        };
        if !entries.iter().zip(&expected).all(|(actual, expected)| is_same_entry(actual, expected))
        {
            return Ok(Some(CopyState::Superseded));
        }
        self.indexes = last.index + 1..=*self.indexes.end();
        Ok(self.indexes.is_empty().then_some(CopyState::Finished))
    }
}

pub(super) fn is_same_entry(left: &Entry, right: &Entry) -> bool {
    (left.term, &left.data) == (right.term, &right.data)
}

fn get_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().display().to_string()
}

impl Archive {
    pub(super) fn open_copy(&self, root: &Directory) -> Result<Self> {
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
        Ok(is_same_entry(&self.read_entry(index)?, &other.read_entry(index)?))
    }

    /// Returns whether this copy has the history before `index` of one of `archives`.
    pub fn precedes_any(&self, archives: &[Self], index: u64) -> bool {
        let first_index = self.get_coverage().first_index;
        first_index < index
            && self.contains_entry(first_index + 1)
            && self.contains_entry(index)
            && archives.iter().any(|archive| matches!(archive.shares_entry(self, index), Ok(true)))
    }

    /// Fails with [`Error::Missing`] if one of `indexes` is in a gap.
    pub fn require_entries(&self, indexes: &RangeInclusive<u64>) -> Result<()> {
        let index = match self.list_held_ranges(indexes).first() {
            Some(range) if range == indexes => return Ok(()),
            Some(range) if range.start() == indexes.start() => range.end() + 1,
            _ => *indexes.start(),
        };
        Err(Error::Missing { path: self.0.directory.path.clone(), index })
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
        if end.index != *indexes.end() {
            return Ok(CopyState::Superseded);
        } else if get_fork_count(end.term.max(self.get_last_position().term)) == 0 {
            return Ok(CopyState::Finished);
        }
        // Two forks from one data directory can have equal fork counts and terms.
        let expected = self.read_entry(end.index)?;
        match self.open_copy(&root).and_then(|copy| copy.read_entry(end.index)) {
            Ok(entry) if is_same_entry(&entry, &expected) => Ok(CopyState::Finished),
            Ok(_) => Ok(CopyState::Superseded),
            Err(error) if error.is_unavailable() => Ok(CopyState::Damaged),
            Err(error) => Err(error),
        }
    }

    /// Starts to verify that the copy in `path` has `indexes`, and verifies its snapshot if it
    /// `needs_snapshot`. It fails as [`CopyCheck::check_part`] does.
    pub fn start_copy_check(
        &self,
        path: &Path,
        indexes: RangeInclusive<u64>,
        needs_snapshot: bool,
    ) -> Result<CopyCheck> {
        verify_file_list(&self.0.directory.with_path(path))?;
        let (copy, index) = (self.open_copy(&self.0.directory.with_path(path))?, *indexes.start());
        if copy.get_coverage().first_index != index {
            return Err(Error::Missing { path: path.to_owned(), index });
        } else if needs_snapshot {
            copy.verify_snapshot(index)?;
        }
        Ok(CopyCheck { source: self.clone(), copy, indexes })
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
        let mut copies = self.open_copies_of_any_cluster(directory, prefixes)?;
        let cluster_id = self.0.directory.identity.cluster_id;
        copies.retain(|(_, copy)| copy.0.directory.identity.cluster_id == cluster_id);
        Ok(copies)
    }

    /// Like [`open_copies`](Self::open_copies), followed by the copies of any cluster beside
    /// `directory`, such as one that this was restored from. It skips unreadable directories.
    /// Only [`shares_entry`](Self::shares_entry) shows whether a copy has this history.
    pub fn open_related_copies(&self, directory: &Path, prefixes: [&str; 2]) -> Vec<Self> {
        let parent = self.0.directory.with_path(directory.parent().unwrap_or(directory));
        let names = parent.list_names().unwrap_or_default();
        let others = names.iter().map(|name| parent.path.join(name)).filter(|it| it != directory);
        (std::iter::once(directory.to_owned()).chain(others))
            .flat_map(|path| self.open_copies_of_any_cluster(&path, prefixes).unwrap_or_default())
            .map(|(_, copy)| copy)
            .collect()
    }

    fn open_copies_of_any_cluster(
        &self,
        directory: &Path,
        prefixes: [&str; 2],
    ) -> Result<Vec<(PathBuf, Self)>> {
        let list_children = |parent: &Directory, prefix: &str| {
            let names = parent.list_names()?.into_iter().filter(|name| name.starts_with(prefix));
            Ok::<_, Error>(Vec::from_iter(names.map(|name| parent.get_child(&name))))
        };
        let open_finished = |mut root: Directory| {
            root.identity = find_owner(&root).ok()??;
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
    /// In this history, the day that names `copy` starts at `day_start_index`.
    pub fn supersedes_copy(&self, copy: &Self, day_start_index: u64) -> bool {
        let (end, copy_end) = (self.get_last_position(), copy.get_last_position());
        get_fork_count(copy_end.term) <= get_fork_count(end.term)
            && copy_end.index > 0
            && match self.shares_entry(copy, copy_end.index) {
                Ok(is_shared) => !is_shared,
                // With equal fork counts, the copy may come from a replica that is ahead.
                Err(_) if copy_end.index > end.index => {
                    get_fork_count(copy_end.term) < get_fork_count(end.term)
                }
                Err(_) => copy_end.index < day_start_index,
            }
    }

    /// Returns where the copy `DAY/NAME` is written until it is finished: `unfinished-DAY-NAME`, or
    /// `path` itself if that has files already, as an earlier release leaves them.
    pub fn select_staging_path(&self, path: &Path) -> Result<PathBuf> {
        if !self.0.directory.with_path(path).list_names()?.is_empty() {
            return Ok(path.to_owned());
        }
        let parent = path.parent().unwrap_or(path);
        Ok(parent.with_file_name(format!("unfinished-{}-{}", get_name(parent), get_name(path))))
    }

    /// Durably creates the empty directory `path`, which stands in for a copy without entries.
    pub fn create_copy_marker(&self, path: &Path) -> Result<()> {
        self.0.directory.with_path(path).create()
    }

    /// Durably moves the copy in `staging_path` to `path`.
    pub fn publish_copy(&self, staging_path: &Path, path: &Path) -> Result<()> {
        self.write_file_list(staging_path)?;
        let parent = self.0.directory.with_path(path.parent().unwrap_or(path));
        parent.create()?;
        parent.rename_path(staging_path, &get_name(path))?;
        parent.with_path(staging_path.parent().unwrap_or(staging_path)).sync()
    }

    /// Moves the copy `DAY/NAME` to `PREFIX-K-DAY/NAME`, with the lowest K that is free.
    /// Removes `DAY` if it is then empty.
    pub fn set_copy_aside(&self, path: &Path, prefix: &str) -> Result<()> {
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
        match parent.sync() {
            // Another replica has removed it.
            Err(error) if error.is_not_found() => Ok(()),
            result => result.and_then(|()| parent.remove_if_empty()),
        }
    }
}
