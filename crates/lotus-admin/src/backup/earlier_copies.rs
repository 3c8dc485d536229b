//! Selects the archived copies of the history that precedes a backup.
//!
//! A copy belongs to that history if it has the first entry of a later one. Across a gap it
//! must come from the backup's own cluster, and the backup's generations must confirm its feed.

use crate::copies::{Copies, JournalCopy};
use crate::incomplete_days::{is_unreplayable, parse_period};
use anyhow::Result;
use lotus_journal::Archive;
use lotus_partition::audit::ClusterJournals;
use lotus_partition::journal_copy::format_loss_marker;
use lotus_types::PartitionId;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// The archived days, parts and pieces of all clusters, from one day on.
pub(crate) struct ArchivedPeriods {
    directories: Vec<PathBuf>,
    /// The canonical paths of the copies that the backup's cluster holds or links to. Others may
    /// be those of a trial restore.
    own_paths: BTreeSet<PathBuf>,
    first_day_number: u32,
}

/// Several nodes' copies of the same entries.
type EqualCopies = Vec<(PathBuf, Archive)>;

/// What the archive has of one partition's history before a backup.
#[derive(Default)]
pub(crate) struct EarlierCopies {
    /// The path and first index of each copy. A loss marker has no index.
    pub paths: Vec<(PathBuf, Option<u64>)>,
    /// The copies that continue beyond the start of a later one, and the entries that precede that.
    pub prefixes: Vec<(EqualCopies, RangeInclusive<u64>)>,
    /// The entries after the earliest copy that no selected copy can replay.
    pub gaps: Vec<RangeInclusive<u64>>,
    pub has_day_start: bool,
}

/// The copies in one directory that have the same range of entries.
struct CopyGroup {
    first_index: u64,
    last_index: u64,
    paths: Vec<PathBuf>,
    archives: Vec<Archive>,
    journals: ClusterJournals,
    is_own: bool,
    is_replayable: bool,
}

impl CopyGroup {
    fn iterate_paths(&self) -> impl Iterator<Item = (PathBuf, Option<u64>)> {
        self.paths.iter().map(|path| (path.clone(), Some(self.first_index)))
    }
}

impl ArchivedPeriods {
    /// `old_directory` is the directory of the backup's cluster in the archive.
    pub fn find(old_directory: &Path, first_day_number: u32) -> Result<Self> {
        let mut directories = Vec::new();
        for cluster in old_directory.with_file_name("").read_dir()? {
            let entries = cluster?.path().read_dir().into_iter().flatten().flatten();
            directories.extend(entries.map(|entry| entry.path()));
        }
        directories
            .retain(|path| parse_period(path).is_some_and(|(day, _)| day >= first_day_number));
        directories.sort_by_cached_key(|path| (path.parent().map(Path::is_symlink), path.clone()));
        let own_directories = directories.iter().filter(|path| path.starts_with(old_directory));
        let entries = own_directories.flat_map(|path| path.read_dir()).flatten().flatten();
        let own_paths = entries.flat_map(|entry| entry.path().canonicalize()).collect();
        // Two names of one cluster's directory must not yield a copy twice.
        let mut canonical_paths = BTreeSet::new();
        directories.retain(|path| path.canonicalize().is_ok_and(|it| canonical_paths.insert(it)));
        Ok(Self { directories, own_paths, first_day_number })
    }

    fn is_own(&self, path: &Path) -> bool {
        !path.is_symlink() && path.canonicalize().is_ok_and(|path| self.own_paths.contains(&path))
    }

    /// Returns no group if `directory` is unreadable. It omits links, whose targets are listed too.
    fn read_groups(&self, directory: &Path, partition: PartitionId) -> Vec<CopyGroup> {
        let (mut copies, mut groups) = (Copies::default(), BTreeMap::<_, Vec<_>>::new());
        if copies.read_directory(directory, |id| id == partition).is_err() {
            return Vec::new();
        }
        for copy in copies.finished.into_iter().filter(|copy| !copy.path.is_symlink()) {
            let archive = copy.get_archive();
            let indexes = (archive.get_coverage().first_index, archive.get_last_position().index);
            groups.entry(indexes).or_default().push(copy);
        }
        let create_group =
            |((first_index, last_index), finished): (_, Vec<JournalCopy>)| CopyGroup {
                first_index,
                last_index,
                paths: finished.iter().map(|copy| copy.path.clone()).collect(),
                archives: finished.iter().map(JournalCopy::get_archive).collect(),
                is_own: finished.iter().any(|copy| self.is_own(&copy.path)),
                is_replayable: !is_unreplayable(directory),
                journals: Copies { finished, ..Copies::default() }.into_journals(),
            };
        groups.into_iter().map(create_group).collect()
    }

    /// Returns the copies of `partition` that the cluster holds or links to, and that can be replayed.
    pub fn list_own_journals(&self, partition: PartitionId) -> Vec<ClusterJournals> {
        let groups = self.directories.iter().flat_map(|path| self.read_groups(path, partition));
        groups.filter(|group| group.is_own && group.is_replayable).map(|it| it.journals).collect()
    }

    /// Selects the copies that lead to `archive`, which is that of `partition` in `backup`.
    pub fn select_copies(
        &self,
        backup: &ClusterJournals,
        (partition, archive): (PartitionId, Archive),
        report_progress: impl Fn(),
    ) -> Result<EarlierCopies> {
        let (start_index, mut selected) =
            (archive.get_coverage().first_index, EarlierCopies::default());
        let mut groups = Vec::new();
        for directory in self.directories.iter().filter(|_| start_index > 1) {
            report_progress();
            groups.extend(self.read_groups(directory, partition));
        }
        // Among copies with the same end, an intact one starts before any piece.
        groups.sort_by_key(|group| (Reverse(group.last_index), group.first_index, !group.is_own));
        let (mut index, mut archives, mut earliest) = (start_index, &vec![archive], backup);
        let mut candidates = Vec::from_iter(groups.iter().filter(|group| group.is_replayable));
        let has_day_start = |journals: &ClusterJournals| {
            let start = journals.load_start_position(partition)?;
            anyhow::Ok(
                (start.period, start.is_within_period) <= ((self.first_day_number, 1), false),
            )
        };
        while !has_day_start(earliest).unwrap_or(false) {
            report_progress();
            let shares_entry = |group: &CopyGroup| {
                group.archives.iter().any(|copy| copy.precedes_any(archives, index))
            };
            let precedes_gap = |group: &CopyGroup| {
                group.is_own
                    && group.last_index <= index
                    && (backup.continues_feed(&group.journals, partition, &report_progress))
                        .unwrap_or(false)
            };
            let position = (candidates.iter())
                .position(|group| group.last_index == index && shares_entry(group))
                .or_else(|| candidates.iter().position(|group| shares_entry(group)))
                .or_else(|| candidates.iter().position(|group| precedes_gap(group)));
            let Some(group) = position.map(|position| candidates.remove(position)) else { break };
            // A copy that continues after `index` can have breaks which the restore has discarded.
            if group.last_index > index {
                let copies = group.paths.iter().cloned().zip(group.archives.iter().cloned());
                selected.prefixes.push((copies.collect(), group.first_index..=index));
            } else {
                selected.paths.extend(group.iterate_paths());
                selected
                    .gaps
                    .extend((group.last_index < index).then(|| group.last_index + 1..=index));
            }
            (index, archives, earliest) = (group.first_index, &group.archives, &group.journals);
        }
        selected.has_day_start = has_day_start(earliest).unwrap_or(false);
        if selected.has_day_start && selected.gaps.is_empty() {
            return Ok(selected);
        }
        // Readers need these to tell a lost period from one that is not archived yet.
        for group in groups.iter().filter(|group| !group.is_replayable) {
            let is_selected = group.is_own && group.last_index <= start_index;
            selected.paths.extend(group.iterate_paths().filter(|_| is_selected));
        }
        let start_period = Some(backup.load_start_position(partition)?.period);
        let directories = self.directories.iter().filter(|path| parse_period(path) < start_period);
        let markers = directories.map(|path| path.join(format_loss_marker(partition)));
        selected.paths.extend(markers.filter(|path| self.is_own(path)).map(|path| (path, None)));
        Ok(selected)
    }
}
