//! Makes sure that the archive directory has this replica's copy of one closed day or part.

use super::{History, HistoryError};
use crate::journal_copy::{INCOMPLETE_PREFIX, UNREPLAYABLE_PREFIX};
use lotus_journal::{Archive, ArchiveCopy, CopyCheck, CopyState};
use lotus_types::PartitionId;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

const DAMAGED_PREFIX: &str = "damaged";
const SUPERSEDED_PREFIX: &str = "superseded";

/// Returns the name of a day's directory, with which the names of its parts start.
pub(super) fn format_day_name(day_number: u32) -> String {
    format!("day-{day_number:06}")
}

/// Returns the start of the names of all copies of `partition`.
pub(super) fn format_copy_prefix(partition: PartitionId) -> String {
    format!("partition-{partition}-")
}

/// Opens every replica's copies in the directories whose names start with `day_prefix`.
pub(super) fn open_copies(
    archive: &Archive,
    archive_directory: &Path,
    day_prefix: &str,
    partition: PartitionId,
) -> lotus_journal::Result<Vec<(PathBuf, Archive)>> {
    archive.open_copies(archive_directory, [day_prefix, &format_copy_prefix(partition)])
}

#[derive(Default)]
pub(super) enum CopyStage {
    #[default]
    Inspecting,
    /// The copy needs the snapshot at its first index, which the caller must compute.
    LacksSnapshot,
    Copying(Box<ArchiveCopy>),
    Checking(CopyCheck),
    Complete,
}

pub(super) struct DayCopy<'a> {
    pub history: &'a History,
    pub archive_directory: &'a Path,
    pub partition: PartitionId,
    /// The copy's day, and the days that the schedule skipped just before it, which get no copy.
    pub day_numbers: RangeInclusive<u32>,
    /// The last index of the previous day, or 1.
    pub day_start_index: u64,
    pub path: PathBuf,
    pub indexes: RangeInclusive<u64>,
    /// Whether the copy includes the snapshot at its first index.
    pub needs_snapshot: bool,
    /// Whether the entry at its first index is in a gap, so that the copy has only the snapshot there.
    pub lacks_first_entry: bool,
    /// Whether the copy is about to replace the replica's entries, and so must be read back.
    pub needs_check: bool,
}

impl DayCopy<'_> {
    /// Does a bounded part of the work, and returns the next stage.
    pub fn run_step(&self, stage: CopyStage) -> Result<CopyStage, HistoryError> {
        Ok(match stage {
            CopyStage::Inspecting | CopyStage::LacksSnapshot => self.inspect_copy()?,
            CopyStage::Copying(mut copy) => match copy.copy_part()? {
                true => CopyStage::Copying(copy),
                false => copy.finish().map(|()| CopyStage::Inspecting)?,
            },
            CopyStage::Checking(check) => self.continue_check(Ok(check))?,
            CopyStage::Complete => CopyStage::Complete,
        })
    }

    fn inspect_copy(&self) -> lotus_journal::Result<CopyStage> {
        let (archive, Self { path, indexes, .. }) = (&self.history.log.archive, self);
        let is_finished = match archive.inspect_copy(path, indexes)? {
            CopyState::Damaged => return self.set_aside(DAMAGED_PREFIX),
            CopyState::Superseded => return self.set_aside(SUPERSEDED_PREFIX),
            state => state == CopyState::Finished,
        };
        if is_finished && self.needs_check {
            let mut check = archive.start_copy_check(path, indexes.clone(), self.needs_snapshot);
            if self.lacks_first_entry {
                check = check.map(CopyCheck::skip_first_entry);
            }
            return self.continue_check(check);
        } else if is_finished {
            return self.write_amendments(path).map(|()| CopyStage::Complete);
        }
        // A replica can fail for good, so the day's directory gets only finished copies.
        let staging_path = &archive.select_staging_path(path)?;
        if archive.inspect_copy(staging_path, indexes)? != CopyState::Unfinished {
            return archive.publish_copy(staging_path, path).map(|()| CopyStage::Inspecting);
        }
        // A gap may never be filled, and nothing would remove the unfinished copy.
        let first_entry_index = indexes.start() + u64::from(self.lacks_first_entry);
        archive.require_entries(&(first_entry_index..=*indexes.end()))?;
        if self.needs_snapshot && archive.verify_snapshot(*indexes.start()).is_err() {
            return Ok(CopyStage::LacksSnapshot);
        }
        self.set_superseded_copies_aside()?;
        self.write_amendments(staging_path)?;
        let mut copy = archive.start_copy(staging_path, indexes.clone(), Vec::new())?;
        if !self.needs_snapshot {
            copy.omit_snapshot();
        } else if self.lacks_first_entry {
            copy.omit_first_entry();
        }
        Ok(CopyStage::Copying(copy.into()))
    }

    fn write_amendments(&self, path: &Path) -> lotus_journal::Result<()> {
        let Some(amendments) = self.history.amendments.select_indexes(&self.indexes) else {
            return Ok(());
        };
        let bytes = amendments.encode();
        self.history.log.archive.write_copy_amendments(path, &bytes)
    }

    /// The nodes that archived a discarded history may never return to do this themselves.
    fn set_superseded_copies_aside(&self) -> lotus_journal::Result<()> {
        let archive = &self.history.log.archive;
        if self.history.amendments.generation_starts.is_empty() {
            return Ok(());
        }
        let day_names = self.day_numbers.clone().map(format_day_name);
        let mut prefixes = day_names.flat_map(|name| {
            [INCOMPLETE_PREFIX, UNREPLAYABLE_PREFIX, ""].map(|prefix| format!("{prefix}{name}"))
        });
        prefixes.try_for_each(|day_name| {
            open_copies(archive, self.archive_directory, &day_name, self.partition)?
                .into_iter()
                .filter(|(_, copy)| archive.supersedes_copy(copy, self.day_start_index))
                .try_for_each(|(path, _)| archive.set_copy_aside(&path, SUPERSEDED_PREFIX))
        })
    }

    fn continue_check(
        &self,
        check: lotus_journal::Result<CopyCheck>,
    ) -> lotus_journal::Result<CopyStage> {
        match check.and_then(|mut check| Ok((check.check_part()?, check))) {
            Err(error) if error.is_unavailable() => {
                tracing::error!(%error, "found a damaged archived copy; writing it again");
                self.set_aside(DAMAGED_PREFIX)
            }
            Err(error) => Err(error),
            Ok((None, check)) => Ok(CopyStage::Checking(check)),
            Ok((Some(CopyState::Finished), _)) => {
                self.write_amendments(&self.path).map(|()| CopyStage::Complete)
            }
            Ok((Some(_), _)) => self.set_aside(SUPERSEDED_PREFIX),
        }
    }

    fn set_aside(&self, prefix: &str) -> lotus_journal::Result<CopyStage> {
        self.history.log.archive.set_copy_aside(&self.path, prefix).map(|()| CopyStage::Inspecting)
    }
}
