//! The directories of an archived day, or of one part, that some partitions hold only in pieces.
//!
//! The intact partitions are in `day-N`, and each piece is in a directory `incomplete-day-N*`. The
//! first of those includes `day-N`, so that reading all of them yields each record once.

use crate::day_parts::{open_partition, parse_name};
use lotus_partition::journal_copy::{INCOMPLETE_PREFIX, UNREPLAYABLE_PREFIX, format_loss_marker};
use lotus_types::PartitionId;
use std::path::{Path, PathBuf};

pub(crate) struct IncompleteDay {
    /// `day-N`, which need not exist.
    pub intact_directory: PathBuf,
    /// The first directory of pieces, in the order of names.
    pub first_directory: PathBuf,
}

/// Returns the name of the intact directory, if `path` is a directory of pieces.
pub(crate) fn parse_intact_name(path: &Path) -> Option<&str> {
    parse_period_name(path, INCOMPLETE_PREFIX)
}

/// Returns the name of `path` without `prefix` and without its range of entries.
fn parse_period_name<'a>(path: &'a Path, prefix: &str) -> Option<&'a str> {
    let name = path.file_name()?.to_str()?.strip_prefix(prefix)?;
    let end = ["-from-", "-to-"].iter().filter_map(|suffix| name.find(suffix)).min();
    Some(&name[..end.unwrap_or(name.len())])
}

/// Returns the day number and the part number, from 1, of a day, a part or a directory of pieces.
pub(crate) fn parse_period(path: &Path) -> Option<(u32, u32)> {
    let (day_name, (part_number, _)) = parse_position(path)?;
    Some((parse_name(day_name.as_ref())?.0, part_number.try_into().ok()?))
}

/// Returns whether `partition` has a copy without a snapshot, or a loss marker, for the day or part
/// in the canonical `directory`. That of an uncut day counts for each of its parts.
pub(crate) fn has_unreplayable_copy(directory: &Path, partition: PartitionId) -> bool {
    let Some(name) = parse_period_name(directory, "") else { return false };
    let names = [Some(name), name.split("-part-").next()];
    iterate_siblings(directory).any(|path| {
        names.contains(&parse_period_name(&path, UNREPLAYABLE_PREFIX))
            && (path.join(format_loss_marker(partition)).is_dir()
                || matches!(open_partition(&path, partition), Ok(Some(_))))
    })
}

/// Returns whether the copies in `directory` have no snapshot to start from.
pub(crate) fn is_unreplayable(directory: &Path) -> bool {
    parse_period_name(directory, UNREPLAYABLE_PREFIX).is_some()
}

fn iterate_siblings(directory: &Path) -> impl Iterator<Item = PathBuf> {
    directory
        .parent()
        .into_iter()
        .flat_map(Path::read_dir)
        .flatten()
        .flatten()
        .map(|entry| entry.path())
}

impl IncompleteDay {
    /// Returns `None` unless the canonical `directory` holds pieces, or has them beside it.
    pub fn find(directory: &Path) -> Option<Self> {
        let name = parse_intact_name(directory).or(directory.file_name()?.to_str())?;
        let paths = iterate_siblings(directory);
        let first_directory = paths.filter(|path| parse_intact_name(path) == Some(name)).min()?;
        Some(Self { intact_directory: directory.with_file_name(name), first_directory })
    }
}

/// Returns the name of the day of a directory, and a key in the order of that day's entries.
fn parse_position(path: &Path) -> Option<(&str, (u64, u64))> {
    let name = path.file_name()?.to_str()?;
    let intact_name =
        parse_intact_name(path).or(parse_period_name(path, UNREPLAYABLE_PREFIX)).unwrap_or(name);
    let parse_number = |prefix| {
        let (_, suffix) = name.split_once(prefix)?;
        suffix.split('-').next()?.parse().ok()
    };
    let position = (parse_number("-part-").unwrap_or(1), parse_number("-from-").unwrap_or(0));
    Some((intact_name.split("-part-").next()?, position))
}

/// If the canonical `directory` is a part of a day or holds pieces, returns the other directories of
/// that day that can have later entries, in order.
pub(crate) fn list_later_directories(directory: &Path, is_part: bool) -> Vec<PathBuf> {
    let is_partial_day = is_part || parse_intact_name(directory).is_some();
    let Some((day, (part_number, _))) = parse_position(directory).filter(|_| is_partial_day) else {
        return Vec::new();
    };
    let is_later = |path: &PathBuf| {
        // The name of a full node's piece does not state its part, nor that of a restored cluster's
        // first piece its first index.
        let has_any_part =
            path.file_name().is_some_and(|name| name.to_string_lossy().contains("-to-"));
        path != directory
            && parse_position(path)
                .is_some_and(|it| it.0 == day && (has_any_part || it.1.0 >= part_number))
    };
    let mut paths = Vec::from_iter(iterate_siblings(directory).filter(is_later));
    paths.sort_by_key(|path| parse_position(path).map(|(_, position)| position));
    paths
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_piece_of_a_full_node_as_later_than_any_part_of_its_day() {
        let root = tempfile::tempdir().unwrap();
        let names = [
            "incomplete-day-000001-part-000002",
            "incomplete-day-000001-to-90",
            "day-000001-part-000001",
            "incomplete-day-000002-to-99",
        ];
        let paths = names.map(|name| root.path().join(name));
        paths.iter().for_each(|path| std::fs::create_dir(path).unwrap());

        assert_eq!(list_later_directories(&paths[0], false), paths[1..2]);
    }
}
