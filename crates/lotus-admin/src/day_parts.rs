//! The directories of one archived day whose journal was cut.
//!
//! Each partition numbers its own parts. A cut that overlaps the end of the day, or that reaches only
//! some partitions, gives the others fewer parts. A partition without any cut is archived in
//! `day-N`, which then counts as its part 1.

use crate::copies::Copies;
use anyhow::Result;
use lotus_partition::audit::ClusterJournals;
use lotus_partition::journal_copy::CopyName;
use lotus_types::{JournalRecord, PartitionId};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// One directory of an archived day, and the others of that day beside it.
pub struct DayParts {
    day_number: u32,
    /// From 1, or 0 for `day-N`.
    part_number: u32,
    directories: BTreeMap<u32, PathBuf>,
}

/// Returns the day number and the part number, which is 0 for a whole day.
pub(crate) fn parse_name(path: &Path) -> Option<(u32, u32)> {
    let numbers = path.file_name()?.to_str()?.strip_prefix("day-")?;
    let (day_number, part_number) = numbers.split_once("-part-").unwrap_or((numbers, "0"));
    Some((day_number.parse().ok()?, part_number.parse().ok()?))
}

fn has_all_partitions(directory: &Path) -> bool {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| CopyName::parse(entry.file_name().to_str()?));
    let counts = BTreeMap::from_iter(names.map(|name| (name.partition, name.partition_count)));
    counts.values().all(|&count| usize::from(count) == counts.len())
}

impl DayParts {
    /// Returns `None` unless `directory` belongs to a day that was cut in some partition.
    pub fn find(directory: &Path) -> Option<Self> {
        let directory = directory.canonicalize().ok()?;
        let (day_number, part_number) = parse_name(&directory)?;
        if part_number == 0 && has_all_partitions(&directory) {
            return None;
        }
        let mut directories = BTreeMap::from([(part_number, directory.clone())]);
        for entry in directory.parent()?.read_dir().into_iter().flatten().flatten() {
            if let Some((_, number)) =
                parse_name(&entry.path()).filter(|(day, _)| *day == day_number)
            {
                directories.insert(number, entry.path());
            }
        }
        let is_cut = directories.keys().any(|&number| number > 0);
        is_cut.then_some(Self { day_number, part_number, directories })
    }

    /// Returns the first part if the directory is `day-N`, which is read as a piece of that part.
    pub fn find_enclosing_part(&self) -> Option<&Path> {
        self.directories.get(&1).filter(|_| self.part_number == 0).map(PathBuf::as_path)
    }

    /// Adds to the first part the `missing` partitions that had no cut.
    pub(crate) fn read_uncut_copies(&self, copies: &mut Copies, missing: &[u16]) -> Result<()> {
        match self.directories.get(&0).filter(|_| self.part_number == 1) {
            Some(directory) => copies.read_directory(directory, |id| missing.contains(&id.0)),
            None => Ok(()),
        }
    }

    /// Returns whether an earlier part has the end of the day in `partition`.
    pub(crate) fn has_ended(&self, partition: PartitionId) -> Result<bool> {
        for (_, directory) in self.directories.range(..self.part_number).rev() {
            if let Some(journals) = open_partition(directory, partition)? {
                return self.replay_part(&journals, partition, &mut |_| {});
            }
        }
        Ok(false)
    }

    /// Passes the records of `partition` in `journals`, which are those of this part, and in all
    /// later parts to `visit`. Returns false if a part is missing before the end of the day.
    pub fn replay_to_day_end(
        &self,
        journals: &ClusterJournals,
        partition: PartitionId,
        mut visit: impl FnMut(JournalRecord),
    ) -> Result<bool> {
        let mut has_ended = self.replay_part(journals, partition, &mut visit)?;
        let mut directories = (self.part_number.saturating_add(1)..)
            .map_while(|number| self.directories.get(&number));
        while !has_ended
            && let Some(directory) = directories.next()
            && let Some(journals) = open_partition(directory, partition)?
        {
            has_ended = self.replay_part(&journals, partition, &mut visit)?;
        }
        Ok(has_ended)
    }

    /// Returns whether the part has the end of the day.
    fn replay_part(
        &self,
        journals: &ClusterJournals,
        partition: PartitionId,
        visit: &mut impl FnMut(JournalRecord),
    ) -> Result<bool> {
        let mut has_ended = false;
        journals.replay_partition(partition, |record| {
            has_ended |=
                matches!(record, JournalRecord::DayEnded(end) if end.day_number == self.day_number);
            visit(record);
        })?;
        Ok(has_ended)
    }
}

/// Returns whether the next archived copy of `partition` shows that it has skipped the day of the
/// canonical `directory`. It does so if it was down, and cut off from those that opened that day.
pub(crate) fn has_skipped_day(directory: &Path, partition: PartitionId) -> bool {
    let Some((day_number, _)) = parse_name(directory) else { return false };
    let entries = directory.parent().into_iter().flat_map(Path::read_dir).flatten().flatten();
    let paths = entries.filter_map(|entry| Some((parse_name(&entry.path())?, entry.path())));
    let later_paths = BTreeMap::from_iter(paths.filter(|((day, _), _)| *day > day_number));
    (later_paths.values().find_map(|path| open_partition(path, partition).ok()?))
        .is_some_and(|journals| journals.has_skipped_day(partition, day_number).unwrap_or(false))
}

pub(crate) fn open_partition(
    directory: &Path,
    partition: PartitionId,
) -> Result<Option<ClusterJournals>> {
    let mut copies = Copies::default();
    copies.read_directory(directory, |id| id == partition)?;
    Ok((!copies.finished.is_empty()).then(|| copies.into_journals()))
}
