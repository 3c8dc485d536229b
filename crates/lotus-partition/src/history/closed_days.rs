//! What follows the end of a trading day: a snapshot at its boundary, a copy of its journal in the
//! archive directory, and the removal of the days before the retention boundary.
//!
//! Every step can be repeated, and progress is read from the disk, so a restart loses nothing.

use super::day_copy::{CopyStage, DayCopy, format_day_name};
use super::{History, HistoryError, LogView, write_due_snapshots};
use crate::journal_copy::CopyName;
use crate::journal_copy::{INCOMPLETE_PREFIX, UNREPLAYABLE_PREFIX, format_loss_marker};
use lotus_journal::{Archive, Coverage};
use lotus_ledger::Ledger;
use lotus_options::VenueOptions;
use lotus_runtime::JobQueue;
use std::ops::RangeInclusive;
use std::path::PathBuf;

/// Everything on which the work for a replica's closed days depends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RetentionGoal {
    /// The number of closed days and cuts.
    pub period_count: usize,
    /// The logged retention boundary.
    pub boundary: u64,
    /// The boundary that the settings call for. The copies up to it are read back.
    pub due_boundary: u64,
    /// The gaps whose entries no replica of the partition holds.
    pub lost_gaps: Vec<RangeInclusive<u64>>,
    /// The index from which a peer retains entries that this replica has removed before they expired.
    pub peer_first_index: Option<u64>,
    /// Whether this replica may remove its only snapshot to make space for the one at `boundary`.
    pub may_replace_snapshot: bool,
}

/// The end of a day, or of a part of one whose journal was cut.
pub(crate) struct PeriodEnd {
    pub index: u64,
    day_number: u32,
    /// From 1, or `None` for a whole day.
    part_number: Option<u32>,
    /// Whether it counts toward `retained_day_count`.
    pub(super) is_counted: bool,
}

impl PeriodEnd {
    fn format_name(&self) -> String {
        let suffix = self.part_number.map(|number| format!("-part-{number:06}"));
        format_day_name(self.day_number) + &suffix.unwrap_or_default()
    }
}

/// Returns the ends of the closed days and the cuts, oldest first.
pub(crate) fn list_period_ends(ledger: &Ledger) -> Vec<PeriodEnd> {
    let day = &ledger.trading_day;
    let day_ends = day.boundaries.iter().map(|end| (end.day_number, end.index, true));
    let cuts = day.journal_cuts.iter().map(|&(day_number, index)| (day_number, index, false));
    let (mut ends, mut periods) = (Vec::from_iter(day_ends.chain(cuts)), Vec::new());
    ends.sort_unstable();
    let uncounted_cuts =
        || day.uncounted_cuts.iter().filter_map(|&cut| day.journal_cuts.get(cut as usize));
    for parts in ends.chunk_by(|left, right| left.0 == right.0) {
        for (number, &(day_number, index, is_day_end)) in (1..).zip(parts) {
            let part_number = (number > 1 || !is_day_end).then_some(number);
            let is_counted = match is_day_end {
                true => !ledger.days.has_missed_day(day_number),
                false => uncounted_cuts().all(|cut| cut.1 != index),
            };
            periods.push(PeriodEnd { index, day_number, part_number, is_counted });
        }
    }
    periods
}

/// Returns the last of `ends` that `retained_day_count` counted periods follow, or 0.
pub(crate) fn find_due_boundary(ends: &[PeriodEnd], retained_day_count: u32) -> u64 {
    let mut later_count = 0;
    for end in ends.iter().rev() {
        if later_count >= retained_day_count {
            return end.index;
        }
        later_count += u32::from(end.is_counted);
    }
    0
}

/// The entries of one copy.
struct CopyRange {
    indexes: RangeInclusive<u64>,
    /// False between a gap and the next snapshot.
    is_replayable: bool,
    /// Whether a gap ends at the first index, which has only its snapshot.
    lacks_first_entry: bool,
}

/// Returns whether `archive` has the entry at `index`, and can compute the state after it.
fn can_compute_state(archive: &Archive, index: u64) -> bool {
    let base_index = archive.find_consecutive_start(index) - 1;
    let is_base = |snapshot_index| (base_index..=index).contains(snapshot_index);
    archive.contains_entry(index)
        && (base_index == 0 || archive.list_snapshots().iter().any(is_base))
}

/// Returns ranges that cover every held entry of the period `indexes`.
fn split_at_gaps(archive: &Archive, indexes: &RangeInclusive<u64>) -> Vec<CopyRange> {
    let (snapshots, mut ranges) = (archive.list_snapshots(), Vec::new());
    for held_range in archive.list_held_ranges(indexes) {
        let (first_index, last_index) = (*held_range.start(), *held_range.end());
        // The snapshot at the last index of a gap needs no entry.
        let snapshot_indexes = (first_index - 1).max(*indexes.start())..=last_index;
        // A missing snapshot is computed only at the boundary of a period.
        let replay_start =
            match first_index == *indexes.start() && can_compute_state(archive, first_index) {
                true => Some(first_index),
                false => snapshots.iter().copied().find(|index| snapshot_indexes.contains(index)),
            };
        if replay_start.is_none_or(|index| index > first_index) {
            let indexes = first_index..=replay_start.unwrap_or(last_index);
            ranges.push(CopyRange { indexes, is_replayable: false, lacks_first_entry: false });
        }
        let replayable_indexes = replay_start.map(|index| index..=last_index);
        let lacks_first_entry = replay_start == Some(first_index - 1);
        ranges.extend(replayable_indexes.map(|indexes| CopyRange {
            indexes,
            is_replayable: true,
            lacks_first_entry,
        }));
    }
    ranges
}

/// Returns whether gaps interrupt the replay of `indexes`, and all of those are in `lost_gaps`.
fn has_only_lost_gaps(
    archive: &Archive,
    indexes: &RangeInclusive<u64>,
    lost_gaps: &[RangeInclusive<u64>],
) -> bool {
    let base_index = archive.list_snapshots().into_iter().rfind(|index| index <= indexes.start());
    let needed_index = base_index.map_or(1, |index| (index + 1).min(*indexes.start()));
    let Coverage { first_index, mut gaps, .. } = archive.get_coverage();
    gaps.retain(|gap| gap.start() <= indexes.end() && *gap.end() >= needed_index);
    // The entries replace any missing snapshot but the one at `first_index`.
    let can_skip = |gap: &RangeInclusive<u64>| {
        lost_gaps.contains(gap)
            && (*gap.start() == first_index || !archive.contains_entry(*gap.end()))
    };
    !gaps.is_empty() && gaps.iter().all(can_skip)
}

/// The work for a partition's closed days, oldest first. It blocks, so it runs in jobs.
pub(crate) struct ClosedDays {
    history: History,
    boundaries: Vec<PeriodEnd>,
    name: CopyName,
    archive_directory: Option<PathBuf>,
    pub goal: RetentionGoal,
    venue_options: VenueOptions,
    /// The number of `boundaries` for which nothing remains to be done.
    pub finished_count: usize,
    /// The last end of a period up to `goal.due_boundary` at which the history can start.
    pub verified_index: u64,
    /// Whether the last step has copied or read a full portion of a day, and more of it remains.
    pub needs_pause: bool,
    /// The ranges of the current day whose copies are complete.
    copied_ranges: Vec<RangeInclusive<u64>>,
    /// How far the copy of these indexes has got.
    copy: Option<(RangeInclusive<u64>, CopyStage)>,
    /// The index of a snapshot that the next step computes.
    missing_snapshot: Option<u64>,
}

impl ClosedDays {
    /// The archive of `history` must reach the last of `boundaries`.
    pub fn new(
        history: History,
        boundaries: Vec<PeriodEnd>,
        name: CopyName,
        archive_directory: Option<PathBuf>,
        goal: RetentionGoal,
        venue_options: VenueOptions,
    ) -> Self {
        let (copy, missing_snapshot) = (None, None);
        Self {
            history,
            boundaries,
            name,
            archive_directory,
            goal,
            venue_options,
            finished_count: 0,
            verified_index: 0,
            needs_pause: false,
            copied_ranges: Vec::new(),
            copy,
            missing_snapshot,
        }
    }

    /// Continues the unfinished copy or check of `previous`, the work for an earlier goal.
    pub fn continue_copy(&mut self, previous: Self) {
        self.copy = previous.copy;
    }

    /// Returns the queue in which to run the next step, unless every day is finished.
    pub fn get_next_queue(&self) -> Option<JobQueue> {
        let queue =
            if self.missing_snapshot.is_some() { JobQueue::Compute } else { JobQueue::Export };
        (self.finished_count < self.boundaries.len() || self.goal.peer_first_index.is_some())
            .then_some(queue)
    }

    /// Returns whether `error`, from a step, is a failure of the node's own disk.
    pub fn is_fatal(&self, error: &HistoryError) -> bool {
        let HistoryError::Storage(error @ lotus_journal::Error::Io { path, .. }) = error else {
            return false;
        };
        let archive_directory = self.archive_directory.as_ref();
        let concerns_copy = archive_directory
            .is_some_and(|directory| path.starts_with(directory) || directory.starts_with(path));
        !concerns_copy && !error.is_disk_full()
    }

    /// Computes the snapshot at `index`, the end of a period. If the disk has no space for it, that period
    /// still expires. What precedes the newest snapshot is removed first, and then that snapshot itself.
    fn write_missing_snapshot(&mut self, index: u64) -> Result<(), HistoryError> {
        let History { log: LogView { archive, .. }, amendments, hash_seed, .. } = &self.history;
        let log = LogView::new(archive.clone(), index, Vec::new());
        match write_due_snapshots(&log, amendments, &self.venue_options, *hash_seed) {
            Ok(()) => _ = archive.verify_snapshot(index)?,
            Err(error) if error.is_disk_full() && index <= self.goal.boundary => {
                let mut snapshots = archive.list_snapshots().into_iter();
                let is_base = |&base: &u64| base < index && archive.verify_snapshot(base).is_ok();
                let Some(base) = snapshots.rfind(is_base) else { return Err(error) };
                if base > archive.get_coverage().first_index || !self.goal.may_replace_snapshot {
                    archive.set_first_index(base)?;
                    return Err(error);
                }
                let state = History { log, ..self.history.clone() }.advance_state(None)?;
                archive.replace_snapshot(Some(base), index, &state.encode_snapshot())?;
                archive.set_first_index(index)?;
            }
            Err(error)
                if error.is_disk_full()
                    && (self.verified_index + 1..=self.goal.due_boundary).contains(&index) =>
            {
                self.verified_index = index
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn run_step(&mut self) -> Result<(), HistoryError> {
        let archive = self.history.log.archive.clone();
        self.needs_pause = false;
        if let Some(index) = self.goal.peer_first_index.take() {
            return Ok(archive.lower_first_index(index)?);
        } else if let Some(index) = self.missing_snapshot.take() {
            return self.write_missing_snapshot(index);
        }

        let first_retained_index = archive.get_coverage().first_index;
        let removed_count =
            self.boundaries.partition_point(|day| day.index <= first_retained_index);
        self.finished_count = self.finished_count.max(removed_count);
        let (earlier_days, remaining_days) = self.boundaries.split_at(self.finished_count);
        let Some((day, later_days)) = remaining_days.split_first() else { return Ok(()) };
        let period_start = earlier_days.last().map_or(1, |day| day.index);
        let start_index = period_start.max(first_retained_index);
        let is_expired = day.index <= self.goal.boundary;
        let is_due = !is_expired && day.index <= self.goal.due_boundary;
        let indexes = start_index..=day.index;
        let has_lost_gap = has_only_lost_gaps(&archive, &indexes, &self.goal.lost_gaps);
        let is_incomplete = has_lost_gap || start_index > period_start;
        let name_prefix = if is_incomplete { INCOMPLETE_PREFIX } else { "" };
        let mut held_ranges = match has_lost_gap {
            // The peers have archived the whole period.
            false if is_expired && is_incomplete => Vec::new(),
            true => split_at_gaps(&archive, &indexes),
            false => vec![CopyRange { indexes, is_replayable: true, lacks_first_entry: false }],
        };
        // Readers must tell a lost period from one that is not archived yet.
        if let Some(directory) = &self.archive_directory
            && has_lost_gap
            && held_ranges.is_empty()
        {
            let path = directory.join(format!("{UNREPLAYABLE_PREFIX}{}", day.format_name()));
            archive.create_copy_marker(&path.join(format_loss_marker(self.name.partition)))?;
        }
        held_ranges.retain(|range| !self.copied_ranges.contains(&range.indexes));
        if let (Some(directory), Some(range)) = (&self.archive_directory, held_ranges.first()) {
            let (indexes, is_replayable) = (range.indexes.clone(), range.is_replayable);
            let name_prefix = if is_replayable { name_prefix } else { UNREPLAYABLE_PREFIX };
            let suffix =
                (*indexes.start() > start_index).then(|| format!("-from-{}", indexes.start()));
            let day_name = day.format_name() + &suffix.unwrap_or_default();
            let path = directory.join(format!("{name_prefix}{day_name}/{}", self.name));
            let previous_day = earlier_days.iter().rfind(|end| end.day_number < day.day_number);
            let copy = DayCopy {
                history: &self.history,
                archive_directory: directory,
                partition: self.name.partition,
                day_numbers: previous_day.map_or(1, |end| end.day_number + 1)..=day.day_number,
                day_start_index: previous_day.map_or(1, |end| end.index),
                path,
                indexes: indexes.clone(),
                needs_snapshot: is_replayable && *indexes.start() > 1,
                lacks_first_entry: range.lacks_first_entry,
                needs_check: (is_expired || is_due) && day.index > self.verified_index,
            };
            let stage = self.copy.take_if(|(copied_indexes, _)| *copied_indexes == indexes);
            let stage = stage.map(|(_, stage)| stage).unwrap_or_default();
            let was_copying = matches!(stage, CopyStage::Copying(_));
            let stage = copy.run_step(stage)?;
            self.needs_pause = match stage {
                CopyStage::Copying(_) => was_copying,
                CopyStage::Checking(_) => true,
                CopyStage::Inspecting | CopyStage::LacksSnapshot | CopyStage::Complete => false,
            };
            if !matches!(stage, CopyStage::Complete) {
                self.missing_snapshot =
                    matches!(stage, CopyStage::LacksSnapshot).then_some(*indexes.start());
                self.copy = Some((indexes, stage));
                return Ok(());
            } else if held_ranges.len() > 1 {
                self.copied_ranges.push(indexes);
                return Ok(());
            }
        }
        self.copied_ranges.clear();
        if has_lost_gap {
            tracing::error!(replica = %self.name, day = day.day_number, gaps = ?self.goal.lost_gaps, "a closed day lacks entries that no replica holds");
        }
        if has_lost_gap && !can_compute_state(&archive, day.index) {
            // The history cannot start here, so the day is removed together with a later one.
            self.finished_count += 1;
            return Ok(());
        }
        let needs_snapshot = if is_due {
            day.index > self.verified_index
        } else {
            is_expired || later_days.is_empty()
        };
        if needs_snapshot && archive.verify_snapshot(day.index).is_err() {
            self.missing_snapshot = Some(day.index);
            return Ok(());
        }
        if is_expired {
            tracing::info!(replica = %self.name, day = day.day_number, "removing a closed day");
            archive.set_first_index(day.index)?;
        } else if is_due {
            self.verified_index = self.verified_index.max(day.index);
        }
        self.finished_count += 1;
        Ok(())
    }
}
