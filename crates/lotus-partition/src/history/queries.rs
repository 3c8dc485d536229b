//! Answers about the past that the rings cannot give. These block, so they run as background jobs.

use super::{
    DaySummary, HistoryError, ItchCursors, LogView, apply_log, apply_log_slices, load_latest_state,
};
use crate::recording::ChunkSet;
use lotus_ledger::{Amendments, ItchChannel, Ledger, OutputSink, Replay};
use lotus_types::FeedMessage;
use std::ops::Range;

/// One query returns about this many reports or feed messages at most. The caller asks again.
pub(super) const MAX_RESULT_COUNT: usize = 1 << 16;

/// The most ITCH messages of a query that ends inside one entry, such as the start of a day. Each
/// such query loads a snapshot and replays that entry from its start.
const MAX_ENTRY_RESULT_COUNT: u64 = 1 << 21;

/// Returns whether `ledger` precedes every trade of the day `day_number`. Before format 3, a day's
/// last entry could also have requests of the next day, but none that traded.
pub(super) fn precedes_trades(ledger: &Ledger, day_number: u32) -> bool {
    let boundary = ledger.trading_day.get_last_boundary();
    let (index, report_count) = boundary.map_or((0, 0), |last| (last.index, last.report_count));
    let has_started =
        ledger.applied_index > index && ledger.sessions.get_report_count() > report_count;
    (ledger.trading_day.get_day_number(), has_started) <= (day_number, false)
}

/// A partition's applied log, captured for one query.
#[derive(Clone)]
pub struct History {
    pub(crate) log: LogView,
    pub(crate) amendments: Amendments,
    pub(crate) hash_seed: u64,
    pub(crate) retention_boundary: u64,
    pub(crate) days: DaySummary,
    pub(crate) chunks: ChunkSet,
    pub(crate) itch_cursors: ItchCursors,
    pub(crate) permissions: lotus_ledger::PermissionTable,
    pub(crate) archive_directory: Option<std::path::PathBuf>,
}

impl History {
    /// Returns the index of the last captured entry.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index()
    }

    /// Returns the risk group that the partition has logged for `session`.
    pub fn get_risk_group(&self, session: lotus_types::SessionId) -> lotus_types::RiskGroupId {
        self.permissions.get_permissions(session).risk_group
    }

    pub(super) fn start_replay(
        &self,
        is_early_enough: impl Fn(&Ledger) -> bool,
    ) -> Result<Replay, HistoryError> {
        let mut replay = load_latest_state(&self.log, self.hash_seed, is_early_enough)?;
        replay.ledger.set_amendments(&self.amendments)?;
        Ok(replay)
    }

    /// Starts from the latest snapshot up to `index`, without reading any later one if there is one.
    pub(crate) fn start_replay_at(&self, index: u64) -> Result<Replay, HistoryError> {
        let log =
            LogView::new(self.log.archive.clone(), index.min(self.log.archived_index), Vec::new());
        match load_latest_state(&log, self.hash_seed, |_| true) {
            Ok(mut replay) => {
                replay.ledger.set_amendments(&self.amendments)?;
                Ok(replay)
            }
            Err(_) => self.start_replay(|ledger| ledger.applied_index <= index),
        }
    }

    /// Like [`start_replay`](Self::start_replay), in the last range that can be replayed and that a gap
    /// separates from the entry after `index`. Also returns the log up to the end of that range.
    pub(super) fn start_replay_before_gap(
        &self,
        index: u64,
        is_early_enough: impl Fn(&Ledger) -> bool,
    ) -> Result<Option<(Replay, LogView)>, HistoryError> {
        let archive = &self.log.archive;
        let ranges = archive.list_held_ranges(&(1..=index));
        for range in ranges.iter().rev().filter(|range| *range.end() < index) {
            let log = LogView::new(archive.clone(), *range.end(), Vec::new());
            if let Ok(mut replay) = load_latest_state(&log, self.hash_seed, &is_early_enough) {
                replay.ledger.set_amendments(&self.amendments)?;
                return Ok(Some((replay, log)));
            }
        }
        Ok(None)
    }

    /// Returns why no replay can start before `earliest`.
    pub(super) fn explain_late_start(&self, earliest: &Replay) -> HistoryError {
        let (index, first_index) =
            (earliest.ledger.applied_index, self.log.archive.find_replayable_start());
        // Another replica may hold what this one has removed without a logged boundary.
        let is_start_logged =
            self.log.archive.get_coverage().first_index <= self.retention_boundary.max(1);
        match is_start_logged && first_index > 1 && index <= first_index {
            true => HistoryError::Expired(first_index),
            false => HistoryError::MissingEntry(index),
        }
    }

    /// Returns a prefix of the feed messages numbered in `numbers`.
    pub fn find_feed_messages(
        &self,
        numbers: Range<u64>,
    ) -> Result<Vec<FeedMessage>, HistoryError> {
        struct Collector(Range<u64>, Vec<FeedMessage>);
        impl OutputSink for Collector {
            fn handle_feed_message(&mut self, message: &FeedMessage) {
                if self.0.contains(&message.number) {
                    self.1.push(*message);
                }
            }
        }
        let end = numbers.end.min(numbers.start.saturating_add(MAX_RESULT_COUNT as u64));
        let messages = self.read_feed_messages(numbers.start..end)?;
        if !messages.is_empty() {
            return Ok(messages);
        }
        let mut replay = self.start_replay(|ledger| ledger.feed_number < numbers.start)?;
        if replay.ledger.feed_number >= numbers.start {
            return Err(self.explain_late_start(&replay));
        }
        let mut collector = Collector(numbers.start..end, Vec::new());
        apply_log_slices(&mut replay, &self.log, &mut collector, |ledger, _| {
            ledger.feed_number + 1 < end
        })?;
        Ok(collector.1)
    }

    /// Returns a prefix of the ITCH messages at `positions`.
    pub fn find_itch_messages(
        &self,
        channel: ItchChannel,
        positions: Range<u64>,
    ) -> Result<Vec<lotus_itch::Message>, HistoryError> {
        let count = (positions.end - positions.start).min(MAX_RESULT_COUNT as u64);
        let (start, end) = (positions.start, positions.start + count);
        let messages = self.read_itch_messages(channel, start..end)?;
        if !messages.is_empty() {
            return Ok(messages);
        }
        let entry_end = positions.end.min(start + MAX_ENTRY_RESULT_COUNT);
        let mut replay = self.start_replay(|ledger| ledger.itch.get_next_position() <= start)?;
        if replay.ledger.itch.get_next_position() > start {
            let error = self.explain_late_start(&replay);
            return replay.recreate_itch_opening(channel, start..entry_end).ok_or(error);
        }
        replay.ledger.itch.start_recording(channel, start..entry_end);
        // A replay that ends early, and between two entries, lets the next query read the chunks.
        let is_recorded = !self.list_chunks_after(replay.ledger.applied_index).is_empty();
        let early_end = if is_recorded { start + count.div_ceil(2) } else { end };
        apply_log_slices(&mut replay, &self.log, &mut (), |ledger, _| {
            ledger.itch.get_next_position() < if ledger.is_paused() { entry_end } else { early_end }
        })?;
        let messages = replay.ledger.itch.get_messages().to_vec();
        if !replay.ledger.is_paused() {
            replay.ledger.itch.stop_recording();
            self.itch_cursors.insert_ledger(replay.ledger);
        }
        Ok(messages)
    }

    /// Recomputes the state at the end of the captured log, from `earlier_state` if it is usable.
    pub fn advance_state(&self, earlier_state: Option<Replay>) -> Result<Replay, HistoryError> {
        if let Some(mut replay) = earlier_state
            && replay.ledger.set_amendments(&self.amendments).is_ok()
            && apply_log(&mut replay, &self.log, &mut (), |_, _| Ok(true)).is_ok()
        {
            return Ok(replay);
        }
        let mut replay = self.start_replay(|_| true)?;
        apply_log(&mut replay, &self.log, &mut (), |_, _| Ok(true))?;
        Ok(replay)
    }
}
