//! Derives the command that breaks a trade from a replay of its day. It blocks, so it runs in jobs.

mod cross;
mod follower;
#[cfg(test)]
mod tests;

use super::order_queries::STEP_LOG_BYTES;
use super::queries::precedes_trades;
use super::{ArchivedReplay, History, HistoryError, SharedPrefix, apply_log_slices};
use follower::TradeFollower;
use lotus_journal::Archive;
use lotus_ledger::Replay;
use lotus_types::{BreakAttempt, BrokenSide, Sequence, Symbol};

/// The state of a trade at the end of a [`History`].
pub enum TradeState {
    /// The current day has no such trade.
    Missing,
    /// Before rules version 5: the trade precedes a generation, whose ITCH session has no match number for it.
    BeforeGeneration,
    /// The trade, or the price before it, is in a part of the day that is neither retained nor archived.
    Expired,
    /// The command breaks it, or else lets a later attempt do so.
    Standing(Box<BreakAttempt>),
    /// It has been broken.
    Broken,
}

type PartReader = Box<dyn FnOnce(u32) -> Vec<Archive> + Send>;

/// Follows one trade, its two orders and the prices of its instrument.
pub struct BreakSearch {
    replay: Option<Replay>,
    follower: TradeFollower,
    /// Why the replay starts after the day does, if it does.
    late_start: Option<HistoryError>,
    read_parts: Option<PartReader>,
    /// The day whose archived parts the next step opens.
    archived_day_number: Option<u32>,
    /// The archived parts that precede the retained history, once the search needs them.
    parts: Vec<SharedPrefix>,
}

impl BreakSearch {
    /// Prepares the search without reading anything.
    pub fn new(symbol: Symbol, trade_sequence: Sequence) -> Self {
        let follower = TradeFollower::new(symbol, trade_sequence);
        let (replay, late_start, read_parts, archived_day_number, parts) = Default::default();
        Self { replay, follower, late_start, read_parts, archived_day_number, parts }
    }

    /// Sets the function that opens the partition's archived copies of the parts of a day.
    pub fn set_part_reader(
        &mut self,
        read_parts: impl FnOnce(u32) -> Vec<Archive> + Send + 'static,
    ) {
        self.read_parts = Some(Box::new(read_parts));
    }

    /// Returns whether the next step may read the archive directory.
    pub fn reads_archive_directory(&self) -> bool {
        self.archived_day_number.is_some() || !self.parts.is_empty()
    }

    /// Returns the parties, once the trade is found.
    pub fn get_sides(&self) -> &[BrokenSide] {
        &self.follower.sides
    }

    /// Replays the next part of `history`, which may have grown since the last step. Returns `None`
    /// before its end. An error ends the search.
    pub fn run_step(&mut self, history: &History) -> Result<Option<TradeState>, HistoryError> {
        if let Some(day_number) = self.archived_day_number.take() {
            let copies = self.read_parts.take().map_or(Vec::new(), |read| read(day_number));
            let Some(ArchivedReplay { replay, parts }) = history.start_archived_replay(&copies)
            else {
                return Ok(Some(TradeState::Expired));
            };
            self.parts = parts;
            let cause = HistoryError::Expired(replay.ledger.applied_index);
            self.start_following(replay, day_number, cause);
            return Ok(None);
        }
        let Some(replay) = &mut self.replay else {
            let day_number = history.advance_state(None)?.ledger.trading_day.get_day_number();
            let replay = history.start_replay(|ledger| precedes_trades(ledger, day_number))?;
            let cause = history.explain_late_start(&replay);
            self.start_following(replay, day_number, cause);
            return Ok(None);
        };
        replay.ledger.set_amendments(&history.amendments)?;
        let log = history.extend_log(&self.parts);
        let end_bytes = replay.ledger.applied_bytes + STEP_LOG_BYTES;
        apply_log_slices(replay, &log, &mut self.follower, |ledger, _| {
            ledger.applied_bytes < end_bytes
        })?;
        if replay.ledger.applied_index < history.get_last_index() {
            return Ok(None);
        } else if let Some(state) = self.follower.compute_state(replay) {
            return Ok(Some(state));
        }
        let day_number = replay.ledger.trading_day.get_day_number();
        match self.late_start.take() {
            Some(HistoryError::Expired(_)) if self.read_parts.is_some() => {
                // The next step may wait for a hung directory, and must not hold the state meanwhile.
                (self.replay, self.archived_day_number) = (None, Some(day_number));
                Ok(None)
            }
            Some(HistoryError::Expired(_)) | None => Ok(Some(TradeState::Expired)),
            Some(cause) => Err(cause),
        }
    }

    fn start_following(&mut self, replay: Replay, day_number: u32, late_start: HistoryError) {
        self.late_start = (!precedes_trades(&replay.ledger, day_number)).then_some(late_start);
        self.follower.start_replay(&replay, self.late_start.is_some());
        self.replay = Some(replay);
    }
}
