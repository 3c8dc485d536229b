//! Removing a prefix of the history.

use std::ops::RangeInclusive;

use super::{Archive, lock};
use crate::{OpenMode, Result};

/// An empty file with this prefix and an index states that earlier entries are not retained.
pub(super) const START_MARKER_PREFIX: &str = "start-";

fn get_marker_name(first_index: u64) -> String {
    format!("{START_MARKER_PREFIX}{first_index:012}")
}

impl Archive {
    /// Durably declares that the history starts with the entry and the snapshot at `first_index`.
    /// It has no effect unless `first_index` is after the first index and not after the last.
    /// [`remove_expired_file`](Self::remove_expired_file) then frees the space.
    pub fn set_first_index(&self, first_index: u64) -> Result<()> {
        self.prepare_write()?;
        let (directory, mut gap_file) = (&self.0.directory, lock(&self.0.gap_file));
        let old_index = lock(&self.0.contents).expired_index + 1;
        if first_index <= old_index || first_index > self.get_last_position().index {
            return Ok(());
        }
        directory.open_file(&get_marker_name(first_index), OpenMode::Create)?;
        directory.sync()?;
        gap_file.take_if(|file| file.first_index < first_index);
        self.change_coverage(|contents| contents.expired_index = first_index - 1);
        directory.remove_file(&get_marker_name(old_index))
    }

    /// Durably moves the start of the history back to `first_index`. What has been removed becomes a gap.
    pub fn lower_first_index(&self, first_index: u64) -> Result<()> {
        self.prepare_write()?;
        if first_index >= self.get_coverage().first_index {
            return Ok(());
        }
        self.0.directory.open_file(&get_marker_name(first_index), OpenMode::Create)?;
        self.0.directory.sync()?;
        self.revoke_first_index_after(first_index)
    }

    /// Durably undoes each [`set_first_index`](Self::set_first_index) beyond `last_index`. The
    /// entries that have been removed become a gap.
    pub(super) fn revoke_first_index_after(&self, last_index: u64) -> Result<()> {
        let (directory, _gap_file) = (&self.0.directory, lock(&self.0.gap_file));
        let mut indexes = directory.list_numbers::<u64>(START_MARKER_PREFIX)?;
        while let Some(index) = indexes.pop_if(|index| *index > last_index) {
            directory.remove_file(&get_marker_name(index))?;
        }
        let expired_index = indexes.last().map_or(0, |index| index.saturating_sub(1));
        self.change_coverage(|contents| contents.expired_index = expired_index);
        Ok(())
    }

    /// Declares the gaps that every peer lacks. Replays start after them.
    pub fn set_lost_gaps(&self, gaps: Vec<RangeInclusive<u64>>) {
        lock(&self.0.contents).lost_gaps = gaps;
    }

    /// Returns the first index, or the index after the last lost gap. No replay that reaches the
    /// last entry will ever start before it.
    pub fn find_replayable_start(&self) -> u64 {
        let contents = lock(&self.0.contents);
        let first_index = contents.expired_index + 1;
        let mut gaps = contents.get_coverage().gaps;
        // A missing snapshot interrupts no replay, unless the history starts with it.
        gaps.retain(|gap| *gap.start() == first_index || contents.find_file(*gap.end()).is_none());
        let Some(gap) = gaps.iter().rfind(|gap| contents.lost_gaps.contains(gap)) else {
            return first_index;
        };
        let next_index = gap.end() + 1;
        contents.snapshots.range(next_index..).next().copied().unwrap_or(next_index)
    }

    /// Removes one file that lies before the first index, and returns whether there was one.
    pub fn remove_expired_file(&self) -> Result<bool> {
        let _gap_file = lock(&self.0.gap_file);
        let mut contents = lock(&self.0.contents);
        let expired_index = contents.expired_index;
        let snapshot = contents.snapshots.union(&contents.damaged_snapshots).next().copied();
        if let Some(index) = snapshot.filter(|index| *index <= expired_index) {
            drop(contents);
            self.remove_snapshot(index)?;
        } else if contents.files.len() > 1 && contents.files[0].last_index <= expired_index {
            // The last file states the archive's end, which damage can put before the first index.
            let file = contents.files.remove(0);
            drop(contents);
            self.prepare_write()?;
            *lock(&self.0.cursors) = Default::default();
            self.0.directory.remove_file(&file.get_name())?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Removes one snapshot, or one entries file other than the last, and returns whether there was
    /// one. This frees the space of a replica that has left its group. Unlike expiry it leaves a
    /// gap, which the replica fills if it joins again.
    pub fn discard_file(&self) -> Result<bool> {
        self.list_derived_files()?.iter().try_for_each(|name| self.remove_derived_file(name))?;
        let mut gap_file = lock(&self.0.gap_file);
        *gap_file = None;
        let contents = lock(&self.0.contents);
        // A peer that has not expired as much may lack the snapshot at which this history starts.
        let mut snapshots = contents.snapshots.union(&contents.damaged_snapshots).copied();
        let snapshot = snapshots.find(|&index| index != contents.expired_index + 1);
        let file_count = contents.files.len();
        drop(contents);
        if let Some(index) = snapshot {
            self.remove_snapshot(index)?;
        } else if file_count > 1 {
            self.prepare_write()?;
            let file = self.change_coverage(|contents| {
                contents.damaged_files.remove(&contents.files[0].first_index);
                contents.files.remove(0)
            });
            *lock(&self.0.cursors) = Default::default();
            self.0.directory.remove_file(&file.get_name())?;
        }
        Ok(snapshot.is_some() || file_count > 1)
    }
}
