//! Finds the intact prefix of an archive, and makes the files match it.
//!
//! Only the last file is read, unless a reader recorded damage or a file is missing.

use super::file::{FileId, FileIndex, new_unreadable_entry, scan_file};
use super::{Contents, DAMAGE_MARKER_PREFIX};
use crate::directory::Directory;
use crate::error::IoContext;
use crate::{Error, GroupId, LogPosition, OpenMode, Result};

pub(crate) struct ArchiveScan {
    pub(super) contents: Contents,
    damage: Option<Error>,
    is_damaged: bool,
    /// The files after those of `contents`.
    excluded_files: Vec<FileId>,
}

/// Reads an archive's directory and changes nothing.
pub(crate) fn scan_archive(directory: &Directory, group: GroupId) -> Result<ArchiveScan> {
    let names = directory.list_names()?;
    let mut all_files: Vec<FileId> =
        names.iter().filter_map(|name| FileId::parse_name(name)).collect();
    all_files.sort();

    let is_in_sequence = |(file, number): &(&FileId, u64)| {
        file.number == *number && (file.first_index == 1) == (*number == 1)
    };
    let file_count = all_files.iter().zip(1..).take_while(is_in_sequence).count();
    let mut damage = (file_count < all_files.len()).then(|| {
        Error::new_damage(&directory.path, format!("entries file {} is missing", file_count + 1))
    });
    let mut files = all_files[..file_count].to_vec();

    let marked_numbers: Vec<u64> = directory.list_numbers(DAMAGE_MARKER_PREFIX)?;
    for pair in all_files[..file_count].windows(2) {
        if marked_numbers.contains(&pair[0].number) {
            let next_index = scan_file(directory, group, pair[0])?.index.next_index;
            if next_index != pair[1].first_index {
                let path = directory.path.join(pair[0].get_name());
                damage = Some(new_unreadable_entry(&path, next_index));
                files.truncate(pair[0].number as usize);
                break;
            }
        }
    }

    let mut contents = Contents::default();
    // A file is created after its predecessor was synced, so only the last may be empty or torn.
    let mut expected_next_index = None;
    while let Some(&id) = files.last() {
        let mut scan = scan_file(directory, group, id)?;
        let next_index = scan.index.next_index;
        let is_last = id.number == file_count as u64;
        if expected_next_index.is_some_and(|expected| expected != next_index)
            || (is_last && marked_numbers.contains(&id.number) && has_tail(directory, &scan.index)?)
        {
            let path = directory.path.join(id.get_name());
            scan.damage = Some(new_unreadable_entry(&path, next_index));
        }
        damage = scan.damage.or(damage);
        if let Some(last_position) = scan.last_position {
            contents = Contents { files, last_file: Some(scan.index), last_position };
            break;
        }
        expected_next_index = Some(id.first_index);
        files.pop();
    }
    let excluded_files = all_files.split_off(contents.files.len());
    Ok(ArchiveScan { contents, damage, is_damaged: false, excluded_files })
}

fn has_tail(directory: &Directory, index: &FileIndex) -> Result<bool> {
    let file = directory.open_file(&index.id.get_name(), OpenMode::Read)?;
    Ok(file.get_length()? > index.end_offset)
}

impl ArchiveScan {
    pub fn get_last_position(&self) -> LogPosition {
        self.contents.last_position
    }

    /// Returns the damage that the scan found, or else `loss`: evidence from the write-ahead log
    /// that what looks like a torn tail had been synced.
    pub fn take_damage(&mut self, loss: Option<Error>) -> Option<Error> {
        let damage = self.damage.take().or(loss);
        self.is_damaged = damage.is_some();
        damage
    }

    /// Syncs the intact prefix: the previous process may have ended between a write and its sync.
    pub fn sync(&self, directory: &Directory) -> Result<()> {
        if let Some(last_file) = &self.contents.last_file {
            directory.open_file(&last_file.id.get_name(), OpenMode::Write)?.sync()?;
        }
        directory.sync()
    }

    /// Drops everything after the intact prefix. What is dropped because of damage is kept aside.
    pub fn repair(&self, directory: &Directory) -> Result<()> {
        directory.remove_temporary_files()?;
        // From the last file on, so that an interruption leaves a prefix.
        for id in self.excluded_files.iter().rev() {
            if self.is_damaged {
                directory.quarantine_file(&id.get_name())?;
            } else {
                directory.remove_file(&id.get_name())?;
            }
        }
        if let Some(last_file) = &self.contents.last_file
            && has_tail(directory, last_file)?
        {
            let name = last_file.id.get_name();
            if self.is_damaged {
                directory.quarantine_copy(&name)?;
            }
            let file = directory.open_file(&name, OpenMode::Write)?;
            file.file.set_length(last_file.end_offset).add_context("truncate", &file.path)?;
            file.sync()?;
        }
        for number in directory.list_numbers::<u64>(DAMAGE_MARKER_PREFIX)? {
            directory.remove_file(&format!("{DAMAGE_MARKER_PREFIX}{number}"))?;
        }
        Ok(())
    }
}
