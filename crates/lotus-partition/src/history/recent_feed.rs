//! The latest feed messages of one instrument, for a replica that has started since they were sent.

use super::{History, HistoryError, apply_log_slices};
use lotus_ledger::OutputSink;
use lotus_types::{FeedMessage, Symbol};
use std::ops::RangeInclusive;

struct Collector {
    symbol: Symbol,
    numbers: RangeInclusive<u64>,
    messages: Vec<FeedMessage>,
}

impl OutputSink for Collector {
    fn handle_feed_message(&mut self, message: &FeedMessage) {
        if message.symbol == self.symbol && self.numbers.contains(&message.number) {
            self.messages.push(*message);
        }
    }
}

impl History {
    /// Returns the first of `numbers` that the retained log has, and the messages of `symbol` among
    /// those, oldest first.
    pub fn find_instrument_messages(
        &self,
        symbol: Symbol,
        numbers: RangeInclusive<u64>,
    ) -> Result<(u64, Vec<FeedMessage>), HistoryError> {
        let (start, end) = numbers.clone().into_inner();
        let mut replay = self.start_replay(|ledger| ledger.feed_number < start)?;
        let first_number = start.max(replay.ledger.feed_number + 1);
        let mut collector = Collector { symbol, numbers, messages: Vec::new() };
        apply_log_slices(&mut replay, &self.log, &mut collector, |ledger, _| {
            ledger.feed_number < end
        })?;
        Ok((first_number, collector.messages))
    }
}
