//! The public order book of one instrument, built from a snapshot and the feed.

use lotus_types::{
    FeedEvent, FeedMessage, Instrument, Price, Quantity, Sequence, Side, Symbol, TradingPhase,
};
use std::collections::BTreeMap;

/// Below the number of every generation, and above every sequence number before the first one. An
/// instrument that is listed in a generation starts after that generation's number.
const MIN_GENERATION: u64 = 1 << 50;

/// An order as the feed shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestingOrder {
    /// Sequence number of the event that gave it its queue position.
    pub reference: Sequence,
    /// Side of the order.
    pub side: Side,
    /// Limit price.
    pub price: Price,
    /// Open quantity.
    pub quantity: Quantity,
}

/// One instrument of a [`Snapshot`](crate::Snapshot).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InstrumentSnapshot {
    /// Reference data.
    pub instrument: Instrument,
    /// Sequence number of the last event included, or 0.
    pub last_sequence: Sequence,
    /// Trading phase of the instrument.
    pub phase: TradingPhase,
    /// Bids, then offers, in priority order.
    pub orders: Vec<RestingOrder>,
}

/// The orders at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Level {
    /// The price.
    pub price: Price,
    /// Total open quantity, which can exceed 64 bits.
    pub quantity: u128,
    /// Number of orders.
    pub order_count: usize,
}

/// A feed message that does not follow from the book. The book is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message:?} does not apply to the book of {symbol} at sequence {last_sequence}")]
pub struct BookError {
    /// The book's instrument.
    pub symbol: Symbol,
    /// The book's last sequence number.
    pub last_sequence: Sequence,
    /// It has another symbol, skips or repeats a sequence number, or names a missing order or more
    /// than its open quantity.
    pub message: FeedMessage,
}

/// The resting orders of one instrument.
///
/// Time priority is the order of references, so the book stores only the orders and sorts them
/// when asked: applying a message is O(log n), and listing a side is O(n log n).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderBook {
    symbol: Symbol,
    last_sequence: Sequence,
    phase: TradingPhase,
    orders: BTreeMap<Sequence, RestingOrder>,
}

impl OrderBook {
    /// Returns the book before the instrument's first event.
    pub fn new(symbol: Symbol) -> Self {
        Self {
            symbol,
            last_sequence: Sequence(0),
            phase: TradingPhase::Continuous,
            orders: BTreeMap::new(),
        }
    }

    /// Returns the book that `snapshot` describes.
    pub fn from_snapshot(snapshot: &InstrumentSnapshot) -> Self {
        Self {
            symbol: snapshot.instrument.symbol,
            last_sequence: snapshot.last_sequence,
            phase: snapshot.phase,
            orders: snapshot.orders.iter().map(|order| (order.reference, *order)).collect(),
        }
    }

    /// Applies the instrument's next message.
    pub fn apply(&mut self, message: &FeedMessage) -> Result<(), BookError> {
        let is_first = self.last_sequence.0 == 0 && message.sequence.0 > MIN_GENERATION;
        let is_next = message.symbol == self.symbol
            && (is_first || message.sequence.0.checked_sub(1) == Some(self.last_sequence.0));
        if !is_next || self.apply_event(message.sequence, message.event).is_none() {
            let (symbol, last_sequence) = (self.symbol, self.last_sequence);
            return Err(BookError { symbol, last_sequence, message: *message });
        }
        self.last_sequence = message.sequence;
        Ok(())
    }

    /// Makes `generation + 1` the next sequence number. The orders stay.
    pub fn start_generation(&mut self, generation: u64) {
        self.last_sequence = Sequence(generation);
    }

    /// Returns the sequence number of the last event applied, or 0.
    pub fn get_last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    /// Returns the trading phase. The sides can cross in every phase but `Continuous`.
    pub fn get_phase(&self) -> TradingPhase {
        self.phase
    }

    /// Returns the orders of `side` in price-time priority.
    pub fn list_orders(&self, side: Side) -> Vec<RestingOrder> {
        let mut orders: Vec<_> =
            self.orders.values().filter(|order| order.side == side).copied().collect();
        orders.sort_by(|left, right| match side {
            Side::Buy => right.price.cmp(&left.price),
            Side::Sell => left.price.cmp(&right.price),
        });
        orders
    }

    /// Returns the price levels of `side`, best first.
    pub fn list_levels(&self, side: Side) -> Vec<Level> {
        self.list_orders(side)
            .chunk_by(|left, right| left.price == right.price)
            .map(|orders| Level {
                price: orders[0].price,
                quantity: orders.iter().map(|order| u128::from(order.quantity.0)).sum(),
                order_count: orders.len(),
            })
            .collect()
    }

    fn apply_event(&mut self, sequence: Sequence, event: FeedEvent) -> Option<()> {
        match event {
            FeedEvent::Added { side, price, quantity } => {
                let order = RestingOrder { reference: sequence, side, price, quantity };
                self.orders.insert(sequence, order);
            }
            FeedEvent::Executed { reference, quantity, .. }
            | FeedEvent::AuctionExecuted { reference, quantity, .. } => {
                let order = self.orders.get_mut(&reference)?;
                order.quantity = Quantity(order.quantity.0.checked_sub(quantity.0)?);
                if order.quantity.0 == 0 {
                    self.orders.remove(&reference);
                }
            }
            FeedEvent::Reduced { reference, open_quantity, .. } => {
                let order = self.orders.get_mut(&reference);
                order.filter(|order| open_quantity <= order.quantity)?.quantity = open_quantity;
            }
            FeedEvent::Replaced { reference, price, quantity } => {
                let side = self.orders.remove(&reference)?.side;
                self.apply_event(sequence, FeedEvent::Added { side, price, quantity })?;
            }
            FeedEvent::Deleted { reference } => {
                self.orders.remove(&reference)?;
            }
            FeedEvent::Unchanged
            | FeedEvent::Imbalance { .. }
            | FeedEvent::Uncrossed { .. }
            | FeedEvent::TradeBroken { .. }
            | FeedEvent::DayEnded { .. } => {}
            FeedEvent::PhaseChanged { phase } => self.phase = phase,
        }
        Some(())
    }
}
