//! The latest trades of an instrument, from its feed messages.

use lotus_protocol::ServerMessage;
use lotus_types::{FeedEvent, FeedMessage, Price, Quantity, Sequence, Side, Symbol};

/// A trade that stands.
#[derive(Clone, Copy, Debug)]
pub struct RecentTrade {
    /// The number of its feed message.
    pub feed_number: u64,
    /// Its trade id within the instrument.
    pub sequence: Sequence,
    /// Unix time in milliseconds.
    pub time_ms: u64,
    /// Its price.
    pub price: Price,
    /// Its quantity.
    pub quantity: Quantity,
}

/// The trades and the breaks in a range of feed messages.
#[derive(Default)]
pub struct RecentTrades {
    /// Newest first.
    pub trades: Vec<RecentTrade>,
    /// The trades that these messages break, which can be older than the range.
    pub broken_sequences: Vec<Sequence>,
    /// The first feed number that was available, if any was.
    pub first_number: Option<u64>,
}

impl RecentTrades {
    /// Reads the native `frames`, newest first, until it has `max_count` trades in `symbol`.
    pub(crate) fn collect<'a>(
        frames: impl Iterator<Item = &'a [u8]>,
        symbol: Symbol,
        max_count: usize,
    ) -> Self {
        let messages = frames.filter_map(|frame| match ServerMessage::decode(frame).ok()?? {
            (ServerMessage::Feed(message), _) if message.symbol == symbol => Some(message),
            _ => None,
        });
        Self::from_messages(messages, max_count)
    }

    /// Reads the `messages` of one instrument, newest first, until it has `max_count` trades.
    pub fn from_messages(messages: impl Iterator<Item = FeedMessage>, max_count: usize) -> Self {
        let mut result = Self::default();
        for FeedMessage { number: feed_number, timestamp, sequence, event, .. } in messages {
            match event {
                FeedEvent::TradeBroken { trade_sequence } => {
                    result.broken_sequences.push(trade_sequence)
                }
                FeedEvent::Executed { price, quantity, .. }
                | FeedEvent::AuctionExecuted { side: Side::Buy, price, quantity, .. }
                    if !result.broken_sequences.contains(&sequence) =>
                {
                    let time_ms = timestamp.0 / 1_000_000;
                    result.trades.push(RecentTrade {
                        feed_number,
                        sequence,
                        time_ms,
                        price,
                        quantity,
                    });
                }
                _ => {}
            }
            if result.trades.len() >= max_count {
                break;
            }
        }
        result
    }
}
