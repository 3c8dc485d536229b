//! Finds the ITCH cross trade whose volume includes an auction trade.

use lotus_types::{BrokenExecution, CrossTrade, FeedEvent, FeedMessage, Sequence, Side};
use std::ops::Range;

/// Takes the feed messages and the breaks of one instrument and one ITCH session.
#[derive(Default)]
pub(super) struct CrossFollower {
    /// The cross that includes the trade, without the volume of its broken trades.
    pub cross: Option<CrossTrade>,
    /// The events of its trades.
    sequences: Range<Sequence>,
    /// The first event of the uncross that is in progress.
    first_sequence: Option<Sequence>,
}

impl CrossFollower {
    /// Before rules version 4, a break published no new cross.
    pub fn handle_message(
        &mut self,
        &FeedMessage { sequence, event, .. }: &FeedMessage,
        trade_sequence: Sequence,
        rules_version: u16,
    ) {
        match (event, &mut self.cross) {
            (FeedEvent::AuctionExecuted { .. }, None) => {
                self.first_sequence.get_or_insert(sequence);
            }
            (FeedEvent::Uncrossed { auction, price, quantity }, None) => {
                self.sequences = self.first_sequence.take().unwrap_or(sequence)..sequence;
                let cross = CrossTrade { sequence, auction, price, quantity };
                self.cross = self.sequences.contains(&trade_sequence).then_some(cross);
            }
            (FeedEvent::TradeBroken { trade_sequence }, Some(cross))
                if rules_version >= 4 && self.sequences.contains(&trade_sequence) =>
            {
                cross.sequence = sequence;
            }
            _ => {}
        }
    }

    pub fn handle_break(&mut self, execution: &BrokenExecution) {
        if let Some(cross) = &mut self.cross
            && execution.side == Side::Buy
            && self.sequences.contains(&execution.trade_sequence)
        {
            cross.quantity.0 = cross.quantity.0.saturating_sub(execution.quantity.0);
        }
    }
}
