//! What the venue tells the market.

use crate::{Auction, Price, Quantity, Sequence, Side, Symbol, Timestamp, TradingPhase};
use serde::{Deserialize, Serialize};

/// The public view of one instrument event. Every event has exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedMessage {
    /// Position in the channel of the symbol's partition: gap-free, starting at 1.
    pub number: u64,
    /// Log timestamp of the command that caused the event.
    pub timestamp: Timestamp,
    /// The instrument.
    pub symbol: Symbol,
    /// Instrument sequence number of the event.
    pub sequence: Sequence,
    /// The change to the visible book.
    pub event: FeedEvent,
}

impl FeedMessage {
    /// Returns true for exactly one message of each trade between members.
    #[inline]
    pub fn is_trade(&self) -> bool {
        matches!(
            self.event,
            FeedEvent::Executed { .. } | FeedEvent::AuctionExecuted { side: Side::Buy, .. }
        ) && !self.symbol.is_reserved()
    }
}

/// A change to the visible book.
///
/// A resting order's public `reference` is the sequence number of the [`Added`](Self::Added) or
/// [`Replaced`](Self::Replaced) event that gave it its queue position. Quantities of orders are
/// displayed quantities: each displayed part of an iceberg order looks like a new order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FeedEvent {
    /// An order joined the back of its price level.
    Added {
        /// Side of the order.
        side: Side,
        /// Limit price.
        price: Price,
        /// Open quantity.
        quantity: Quantity,
    },
    /// A resting order traded. It leaves the book when its open quantity reaches zero.
    Executed {
        /// The resting order.
        reference: Sequence,
        /// Trade price.
        price: Price,
        /// Trade quantity.
        quantity: Quantity,
    },
    /// A resting order kept its queue position with the same or a lower open quantity.
    Reduced {
        /// The resting order.
        reference: Sequence,
        /// Open quantity from now on.
        open_quantity: Quantity,
        /// Previous open quantity minus `open_quantity`, possibly 0.
        canceled_quantity: Quantity,
    },
    /// A resting order left the book, and a new one on its side joined the back of a price level.
    Replaced {
        /// The order that left.
        reference: Sequence,
        /// Limit price of the new order.
        price: Price,
        /// Open quantity of the new order.
        quantity: Quantity,
    },
    /// A resting order left the book.
    Deleted {
        /// The order that left.
        reference: Sequence,
    },
    /// The event did not change the visible book.
    Unchanged,
    /// The instrument entered a phase, or its auction was extended. Before its first such event it
    /// trades continuously.
    PhaseChanged {
        /// The phase from now on.
        phase: TradingPhase,
    },
    /// What an uncross would do now. The quantities include the hidden parts of iceberg orders.
    Imbalance {
        /// The auction in progress.
        auction: Auction,
        /// Indicative price, or 0 if nothing would trade.
        price: Price,
        /// Quantity that would trade.
        paired_quantity: Quantity,
        /// Quantity that accepts `price` and would not trade.
        imbalance_quantity: Quantity,
        /// Side of `imbalance_quantity`, or `None` if that is 0.
        imbalance_side: Option<Side>,
    },
    /// A resting order traded in an uncross. A trade is two consecutive events, the buyer's first,
    /// and [`Uncrossed`](Self::Uncrossed) carries the volume.
    AuctionExecuted {
        /// The resting order. It leaves the book when its open quantity reaches zero.
        reference: Sequence,
        /// Side of the order.
        side: Side,
        /// Auction price.
        price: Price,
        /// Trade quantity.
        quantity: Quantity,
    },
    /// An uncross traded. This follows its executions and does not change the book.
    Uncrossed {
        /// The auction that ended.
        auction: Auction,
        /// Auction price.
        price: Price,
        /// Sum of the trade quantities.
        quantity: Quantity,
    },
    /// The instrument's trading day ended, and its day orders have been deleted.
    DayEnded {
        /// Price of the last trade on this or an earlier day.
        closing_price: Option<Price>,
    },
    /// The operator has broken a trade of this day. The book does not change.
    TradeBroken {
        /// The event of the trade; in an auction, the buyer's.
        trade_sequence: Sequence,
    },
}
