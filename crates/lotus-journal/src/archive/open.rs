//! Finds the end of an archive, and makes the files match it.
//!
//! Only the last file is read. The names of the others say what they hold.

use std::ops::ControlFlow;

use super::contents::Contents;
use super::file::{EntriesFile, MAX_INDEX, new_unreadable_entry, parse_entries, visit_frames};
use super::markers::MarkerKind;
use super::retention::START_MARKER_PREFIX;
use super::snapshots::{SNAPSHOT_PREFIX, get_snapshot_label, get_snapshot_name, read_verified_end};
use super::{Archive, lock};
use crate::directory::Directory;
use crate::read_window::ReadWindow;
use crate::{
    ArchiveEnd, Error, GroupId, LossRecord, OpenMode, Result, get_fork_count, get_next_fork_term,
};

pub(crate) struct ArchiveScan {
    pub(super) contents: Contents,
    damage: Option<Error>,
    is_damaged: bool,
    /// The present name of the last file of `contents`.
    last_name: Option<String>,
    /// The files after those of `contents`, last first.
    empty_files: Vec<EntriesFile>,
    /// Files that overlap their predecessor, or are open without being last. No crash leaves one.
    misplaced_files: Vec<EntriesFile>,
}

/// Reads an archive's directory and changes nothing.
pub(crate) fn scan_archive(directory: &Directory, group: GroupId) -> Result<ArchiveScan> {
    let names = directory.list_names()?;
    let mut named_files: Vec<_> =
        names.iter().filter_map(|name| EntriesFile::parse_name(name)).collect();
    named_files.sort();
    let (mut contents, mut misplaced_files) = (Contents::default(), Vec::new());
    for file in &named_files {
        let is_placed = (file.open_length.is_none() || named_files.last() == Some(file))
            && contents.files.last().is_none_or(|last| last.last_index < file.first_index);
        if is_placed { contents.files.push(*file) } else { misplaced_files.push(*file) }
    }

    let (mut damage, mut last_name, mut empty_files) = (None, None, Vec::new());
    while let Some(file) = contents.files.pop() {
        let scan = scan_file(directory, group, file)?;
        damage = scan.damage.or(damage);
        if let Some(end) = scan.end {
            contents.files.push(scan.intact);
            (contents.end, last_name) = (end, Some(file.get_name()));
            break;
        }
        empty_files.push(file);
    }

    contents.snapshots = directory.list_numbers(SNAPSHOT_PREFIX)?.into_iter().collect();
    if let Some(&index) = contents.snapshots.last() {
        let label = get_snapshot_label(directory, group, index);
        directory.check_compatibility(&get_snapshot_name(index), label)?;
    }
    let first_index = directory.list_numbers::<u64>(START_MARKER_PREFIX)?.pop();
    contents.expired_index = first_index.map_or(0, |index| index.clamp(1, MAX_INDEX) - 1);
    let detached_indexes = contents.expired_index.max(contents.end.position.index) + 1..=MAX_INDEX;
    for &index in contents.snapshots.iter().rev().filter(|it| detached_indexes.contains(it)) {
        contents.detached_snapshot = read_verified_end(directory, group, index)?;
        if contents.detached_snapshot.is_some() {
            break;
        }
    }
    contents.loss_records = names.iter().filter_map(|name| LossRecord::parse_name(name)).collect();
    contents.markers = names.iter().filter_map(|name| MarkerKind::parse_name(name)).collect();
    Ok(ArchiveScan { contents, damage, is_damaged: false, last_name, empty_files, misplaced_files })
}

impl Archive {
    /// Gives a [detached snapshot](Self::get_detached_snapshot) that records no term the lowest one with
    /// the fork count of `term`, if `read_fork_count` finds that count in its body. Blocks in that case.
    pub fn infer_detached_term(
        &self,
        term: u64,
        read_fork_count: impl FnOnce(&[u8]) -> Option<u64>,
    ) {
        let fork_count = get_fork_count(term);
        if let Some(mut end) = self.get_detached_snapshot()
            && end.position.term == 0
            && fork_count > 0
            && let Ok(body) = self.read_snapshot(end.position.index)
            && read_fork_count(&body) == Some(fork_count)
        {
            end.position.term = get_next_fork_term(term) - get_next_fork_term(0);
            lock(&self.0.contents).detached_snapshot = Some(end);
        }
    }
}

/// The result of verifying a whole file.
struct FileScan {
    /// The intact prefix, which is sealed only if it is all of a sealed file.
    intact: EntriesFile,
    /// The last entry of the intact prefix.
    end: Option<ArchiveEnd>,
    /// Evidence within the file or its name that synced entries follow the intact prefix.
    damage: Option<Error>,
}

fn scan_file(directory: &Directory, group: GroupId, file: EntriesFile) -> Result<FileScan> {
    let (mut intact, mut end) = (EntriesFile::new(file.first_index), None);
    let label = file.get_label(directory, group);
    let result = directory.open_file(&file.get_name(), OpenMode::Read).and_then(|handle| {
        // After a failed sync Linux keeps the unwritten pages, marked clean, and later syncs
        // succeed. Only a read from the disk shows what an earlier writer has really stored.
        handle.evict_cache()?;
        handle.read_header(label)?;
        // The replica's rebuild reads this file next.
        let window = ReadWindow::new(&handle, u64::MAX)?.without_eviction();
        visit_frames(window, label, 0, |frame| {
            let next_index = intact.last_index + 1;
            let entries = parse_entries(frame).filter(|_| frame.header.position == next_index);
            if let Some(last) = entries.as_ref().and_then(|entries| entries.last()) {
                (intact.last_index, intact.open_length) =
                    (last.index, Some(frame.get_end_offset()));
                end = Some(last.into());
            } else if frame.header.synced_position > next_index {
                return Err(new_unreadable_entry(&handle.path, next_index));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if intact.to_sealed() == file {
            intact = file;
        } else if file.open_length.is_none() {
            return Err(new_unreadable_entry(&handle.path, intact.last_index + 1));
        }
        Ok(())
    });
    match result {
        Err(error) if !error.is_damage() => Err(error),
        result => Ok(FileScan { intact, end, damage: result.err() }),
    }
}

impl ArchiveScan {
    pub fn get_end(&self) -> ArchiveEnd {
        self.contents.end
    }

    /// Returns the damage that the scan found, or else `loss`: evidence from the write-ahead log
    /// that what looks like a torn tail had been synced.
    pub fn take_damage(&mut self, loss: Option<Error>) -> Option<Error> {
        let damage = self.damage.take().or(loss);
        self.is_damaged = damage.is_some();
        damage
    }

    /// Syncs the last file: the previous process may have ended between a write and its sync.
    pub fn sync(&self, directory: &Directory) -> Result<()> {
        if let Some(name) = &self.last_name {
            directory.open_file(name, OpenMode::Write)?.sync()?;
        }
        directory.sync()
    }

    /// Drops everything after the last intact entry. What is dropped because of damage is kept aside.
    pub fn repair(&self, directory: &Directory) -> Result<()> {
        directory.remove_temporary_files()?;
        for file in &self.misplaced_files {
            directory.quarantine_file(&file.get_name())?;
        }
        for file in &self.empty_files {
            if self.is_damaged {
                directory.quarantine_file(&file.get_name())?;
            } else {
                directory.remove_file(&file.get_name())?;
            }
        }
        if let (Some(name), Some(file)) = (&self.last_name, self.contents.files.last())
            && let Some(length) = file.open_length
        {
            let handle = directory.open_file(name, OpenMode::Write)?;
            if handle.get_length()? > length {
                if self.is_damaged {
                    directory.quarantine_copy(name)?;
                }
                handle.truncate(length)?;
            }
            if *name != file.get_name() {
                directory.rename_file(name, &file.get_name())?;
            }
        }
        Ok(())
    }
}
