//! Translates stored feed messages to ITCH, without the books.

use super::{ItchChannel, ItchState};
use crate::Ledger;
use lotus_itch::Message;
use lotus_types::FeedMessage;
use std::ops::Range;

/// Continues the ITCH channel of a ledger, for as long as `ItchState::get_revision` of the ledger
/// that produced the feed messages did not change.
pub struct ItchFollower {
    state: ItchState,
    instrument_indexes: crate::copy_on_write::Shared<crate::SymbolTable>,
    feed_number: u64,
}

impl ItchFollower {
    /// Starts after the output of `ledger`.
    pub fn new(Ledger { itch, instrument_indexes, feed_number, .. }: Ledger) -> Self {
        Self { state: itch, instrument_indexes, feed_number }
    }

    /// Returns the number of the last feed message.
    pub fn get_feed_number(&self) -> u64 {
        self.feed_number
    }

    /// Returns the position of the next ITCH message.
    pub fn get_next_position(&self) -> u64 {
        self.state.get_next_position()
    }

    /// Selects the messages that [`take_messages`](Self::take_messages) returns.
    pub fn start_recording(&mut self, channel: ItchChannel, positions: Range<u64>) {
        self.state.start_recording(channel, positions);
    }

    /// Translates the next feed message.
    pub fn handle_message(&mut self, message: FeedMessage) {
        let FeedMessage { number, timestamp, symbol, sequence, event } = message;
        assert_eq!(number, self.feed_number + 1, "feed messages must be consecutive");
        self.feed_number = number;
        self.state.translate_event(sequence, event, timestamp, symbol, &self.instrument_indexes);
    }

    /// Ends the recording, and returns its messages.
    pub fn take_messages(&mut self) -> Vec<Message> {
        self.state.recorder.take().map_or(Vec::new(), |recorder| recorder.messages)
    }
}
