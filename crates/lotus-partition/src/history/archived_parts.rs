//! Replays that start in the archived parts of a day whose end is still retained.

use super::day_copy::{format_copy_prefix, format_day_name};
use super::{History, LogView, load_snapshot};
use lotus_journal::Archive;
use lotus_ledger::Replay;
use lotus_types::PartitionId;
use std::path::Path;

/// A replay from before the retained history, and the copies that continue it.
pub struct ArchivedReplay {
    pub(super) replay: Replay,
    pub(super) parts: Vec<Archive>,
}

impl History {
    /// Opens every readable copy, by any node of any cluster, of a part of the day `day_number`.
    pub fn open_archived_parts(
        &self,
        archive_directory: &Path,
        partition: PartitionId,
        day_number: u32,
    ) -> Vec<Archive> {
        let prefix = format_day_name(day_number) + "-part-";
        let prefixes = [&*prefix, &format_copy_prefix(partition)];
        self.log.archive.open_related_copies(archive_directory, prefixes)
    }

    /// Selects those of `copies` that lead to the retained history, and starts at the first.
    pub fn start_archived_replay(&self, copies: &[Archive]) -> Option<ArchivedReplay> {
        let (mut earliest, mut parts) = (&self.log.archive, Vec::new());
        // A part ends with the first entry of the next. A copy from a lost history has another.
        while let index @ 2.. = earliest.find_replayable_start()
            && let Some(copy) = copies.iter().find(|copy| {
                copy.get_coverage().first_index < index
                    && matches!(earliest.shares_entry(copy, index), Ok(true))
            })
        {
            parts.push(copy.clone());
            earliest = copy;
        }
        let replay = match parts.last()?.get_coverage().first_index {
            ..=1 => Replay::new(self.hash_seed),
            index => load_snapshot(earliest, index, self.hash_seed)?,
        };
        Some(ArchivedReplay { replay, parts })
    }

    pub(super) fn extend_log(&self, parts: &[Archive]) -> LogView {
        LogView { other_archives: parts.to_vec(), ..self.log.clone() }
    }
}
