//! Replays that start in the archived parts of a day whose end is still retained.

use super::day_copy::{format_copy_prefix, format_day_name};
use super::{History, LogView, SharedPrefix, load_snapshot};
use lotus_journal::Archive;
use lotus_ledger::Replay;
use lotus_types::PartitionId;
use std::path::Path;

/// A replay from before the retained history, and the copies that continue it.
pub struct ArchivedReplay {
    pub(super) replay: Replay,
    pub(super) parts: Vec<SharedPrefix>,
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
        let (mut earliest, mut parts) = (vec![self.log.archive.clone()], Vec::new());
        let mut index = self.log.archive.find_replayable_start();
        loop {
            // A part ends with the first entry of the next. A copy from a lost history has another.
            let preceding = Vec::from_iter(
                copies.iter().filter(|copy| copy.precedes_any(&earliest, index)).cloned(),
            );
            let first_indexes = preceding.iter().map(|copy| copy.get_coverage().first_index);
            let Some(first_index) = first_indexes.min() else { break };
            let limit_copy =
                |copy: &Archive| SharedPrefix { archive: copy.clone(), last_index: index };
            parts.extend(preceding.iter().map(limit_copy));
            (earliest, index) = (preceding, first_index);
        }
        let replay = match index {
            _ if parts.is_empty() => return None,
            ..=1 => Replay::new(self.hash_seed),
            _ => earliest.iter().find_map(|copy| load_snapshot(copy, index, self.hash_seed))?,
        };
        Some(ArchivedReplay { replay, parts })
    }

    pub(super) fn extend_log(&self, parts: &[SharedPrefix]) -> LogView {
        LogView { other_archives: parts.to_vec(), ..self.log.clone() }
    }
}
