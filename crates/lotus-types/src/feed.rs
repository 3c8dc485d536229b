//! What the venue tells the market.

use crate::{Price, Quantity, Sequence, Side, Symbol, Timestamp};
use serde::{Deserialize, Serialize};

/// The public view of one instrument event. Every event has exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// A change to the visible book.
///
/// A resting order's public `reference` is the sequence number of the [`Added`](Self::Added) or
/// [`Replaced`](Self::Replaced) event that gave it its queue position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The instrument accepts only cancels from now on.
    Halted,
}
