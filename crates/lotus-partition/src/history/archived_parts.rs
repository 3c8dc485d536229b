//! Replays that start in the archived parts of a day whose end is still retained.

use super::day_copy::{format_copy_prefix, format_day_name};
use super::{History, HistoryError, LogView, SharedPrefix, TradePage, TradeQuery, load_snapshot};
use lotus_journal::Archive;
use lotus_ledger::Replay;
use lotus_types::PartitionId;
use std::path::Path;

/// A replay from before the retained history, and the copies that continue it.
pub struct ArchivedReplay {
    pub(super) replay: Replay,
    pub(super) parts: Vec<SharedPrefix>,
}

/// Reads pages of trades from archived parts. Those have no snapshots to resume from, so it keeps the
/// replay for the page that follows its last one.
#[derive(Default)]
pub struct ArchivedTrades(Option<((PartitionId, TradeQuery), ArchivedReplay)>);

impl ArchivedTrades {
    /// Creates a reader without a replay.
    pub const fn new() -> Self {
        Self(None)
    }

    /// Returns a page for which [`History::find_trades`] has found the history expired.
    pub fn find_trades(
        &mut self,
        (partition, history): (PartitionId, &History),
        query: TradeQuery,
    ) -> Result<TradePage, HistoryError> {
        let paused = self.0.take().filter(|(key, _)| *key == (partition, query));
        let archived = paused.map(|(_, archived)| archived).or_else(|| {
            let directory = history.archive_directory.as_ref()?;
            let copies = history.open_archived_parts(directory, partition, query.day_number);
            history.start_archived_replay(&copies)
        });
        let expiry = || HistoryError::Expired(history.log.archive.find_replayable_start());
        let mut archived = archived.ok_or_else(expiry)?;
        let page = history.find_archived_trades(&mut archived, query)?;
        let next_query = page.next_index.map(|after_index| TradeQuery { after_index, ..query });
        self.0 = next_query.map(|query| ((partition, query), archived));
        Ok(page)
    }

    /// Frees the replay if it waits for `query`, which the retained history has answered.
    pub fn discard_replay(&mut self, partition: PartitionId, query: TradeQuery) {
        self.0.take_if(|(key, _)| *key == (partition, query));
    }
}

impl History {
    /// Returns whether the parts of a day that retention has removed may have been archived.
    pub fn has_archive_directory(&self) -> bool {
        self.archive_directory.is_some()
    }

    /// Opens every readable copy, by any node of any cluster, of a part of the day `day_number`, and
    /// of the later days that separate those parts from the retained history.
    pub fn open_archived_parts(
        &self,
        archive_directory: &Path,
        partition: PartitionId,
        day_number: u32,
    ) -> Vec<Archive> {
        let (archive, copy_prefix) = (&self.log.archive, format_copy_prefix(partition));
        let open_copies = |prefix: String| {
            archive.open_related_copies(archive_directory, [&prefix, &copy_prefix])
        };
        let mut copies = open_copies(format_day_name(day_number) + "-part-");
        if !copies.is_empty()
            && let Some(start) =
                load_snapshot(archive, archive.find_replayable_start(), self.hash_seed)
        {
            let later_days = (day_number..=start.ledger.trading_day.get_day_number()).skip(1);
            copies.extend(later_days.map(format_day_name).flat_map(open_copies));
        }
        copies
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
