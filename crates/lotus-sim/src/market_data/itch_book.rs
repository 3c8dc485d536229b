//! Builds books from ITCH messages, and converts the messages back to native events.

use lotus_itch::{Body, Message};
use lotus_types::{
    Auction, FeedEvent, FeedMessage, Price, Quantity, Sequence, Side, Symbol, TradingPhase,
};
use std::collections::{BTreeMap, BTreeSet};

/// What both encodings say about an event.
pub(super) type CommonEvent = (u64, Symbol, Sequence, FeedEvent);

/// Removes what ITCH cannot express from a native message.
pub(super) fn reduce_native_message(message: &FeedMessage) -> Option<CommonEvent> {
    let truncate = |sequence: Sequence| Sequence(sequence.0 % (1 << 16));
    let mut event = message.event;
    match &mut event {
        FeedEvent::Unchanged
        | FeedEvent::DayEnded { .. }
        | FeedEvent::Reduced { canceled_quantity: Quantity(0), .. } => return None,
        FeedEvent::Executed { reference, .. }
        | FeedEvent::Reduced { reference, .. }
        | FeedEvent::Replaced { reference, .. }
        | FeedEvent::Deleted { reference }
        | FeedEvent::TradeBroken { trade_sequence: reference }
        | FeedEvent::AuctionExecuted { reference, .. } => *reference = truncate(*reference),
        FeedEvent::PhaseChanged { phase } => {
            *phase = match *phase {
                TradingPhase::Continuous | TradingPhase::VolatilityAuction => *phase,
                TradingPhase::Closed | TradingPhase::Halted => TradingPhase::Halted,
                _ => TradingPhase::PreOpen,
            };
        }
        FeedEvent::Added { .. } | FeedEvent::Imbalance { .. } | FeedEvent::Uncrossed { .. } => {}
    }
    let time_of_day = message.timestamp.0 % (24 * 3600 * 1_000_000_000);
    let common = (time_of_day, message.symbol, truncate(message.sequence), event);
    message.symbol.is_on_itch().then_some(common)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Order {
    reference: u64,
    locate: u16,
    sequence: Sequence,
    side: Side,
    price: Price,
    shares: u32,
}

/// The books of one session.
#[derive(Default)]
pub(super) struct ItchBook {
    symbols: BTreeMap<u16, Symbol>,
    trading_states: BTreeMap<Symbol, char>,
    /// In time priority.
    orders: Vec<Order>,
    used_references: BTreeSet<u64>,
    used_match_numbers: BTreeSet<u64>,
    is_market_open: bool,
}

impl ItchBook {
    pub fn get_order_count(&self) -> usize {
        self.orders.len()
    }

    /// Returns what the next session must restate. References last only one session.
    pub fn list_carried_orders(&self) -> Vec<Order> {
        self.list_orders().into_iter().map(|order| Order { reference: 0, ..order }).collect()
    }

    /// Returns the orders of each price level in queue order.
    fn list_orders(&self) -> Vec<Order> {
        let mut orders = self.orders.clone();
        orders.sort_by_key(|order| (order.locate, order.side == Side::Buy, order.price));
        orders
    }

    pub fn has_same_state(&self, other: &Self) -> bool {
        (&self.symbols, &self.trading_states, self.is_market_open, self.list_orders())
            == (&other.symbols, &other.trading_states, other.is_market_open, other.list_orders())
    }

    /// Applies `message`, and returns its event if it has one.
    pub fn apply_message(&mut self, message: &Message) -> Result<Option<CommonEvent>, String> {
        match message.body {
            Body::SystemEvent { code } => self.is_market_open = code == 'Q',
            Body::Directory { symbol, .. } => _ = self.symbols.insert(message.locate, symbol),
            _ => {
                let sequence = Sequence(message.tracking_number.into());
                let symbol = self.symbols.get(&message.locate).copied();
                let event = symbol.and_then(|symbol| self.apply_body(message, symbol, sequence));
                let (symbol, event) =
                    symbol.zip(event).ok_or_else(|| format!("{message:?} does not apply"))?;
                let is_restated =
                    sequence.0 == 0 && matches!(event, FeedEvent::PhaseChanged { .. });
                return Ok((!is_restated).then_some((message.timestamp, symbol, sequence, event)));
            }
        }
        Ok(None)
    }

    fn apply_body(
        &mut self,
        message: &Message,
        listed: Symbol,
        sequence: Sequence,
    ) -> Option<FeedEvent> {
        let locate = message.locate;
        Some(match message.body {
            Body::TradingAction { symbol, state, .. } if symbol == listed => {
                self.trading_states.insert(symbol, state);
                let phase = match state {
                    'T' => TradingPhase::Continuous,
                    'H' => TradingPhase::Halted,
                    'P' => TradingPhase::VolatilityAuction,
                    'Q' => TradingPhase::PreOpen,
                    _ => return None,
                };
                FeedEvent::PhaseChanged { phase }
            }
            Body::Added { reference, side, shares, symbol, price } if symbol == listed => {
                let price = Price(price.into());
                self.add_order(Order { reference, locate, sequence, side, price, shares })?;
                FeedEvent::Added { side, price, quantity: Quantity(shares.into()) }
            }
            Body::Executed { reference, shares, match_number } => {
                self.used_match_numbers.insert(match_number).then_some(())?;
                let Order { sequence: reference, price, .. } =
                    self.reduce_order(reference, Some(shares))?;
                FeedEvent::Executed { reference, price, quantity: Quantity(shares.into()) }
            }
            Body::ExecutedWithPrice { reference, shares, match_number, printable: 'N', price } => {
                let Order { sequence: reference, side, .. } =
                    self.reduce_order(reference, Some(shares))?;
                // The seller's message repeats the buyer's match number.
                (self.used_match_numbers.insert(match_number) == (side == Side::Buy))
                    .then_some(())?;
                let (price, quantity) = (Price(price.into()), Quantity(shares.into()));
                FeedEvent::AuctionExecuted { reference, side, price, quantity }
            }
            Body::Reduced { reference, shares } => {
                let order = self.reduce_order(reference, Some(shares))?;
                FeedEvent::Reduced {
                    reference: order.sequence,
                    open_quantity: Quantity(order.shares.into()),
                    canceled_quantity: Quantity(shares.into()),
                }
            }
            Body::Deleted { reference } => {
                FeedEvent::Deleted { reference: self.reduce_order(reference, None)?.sequence }
            }
            Body::Replaced { reference, new_reference, shares, price } => {
                let (order, price) = (self.reduce_order(reference, None)?, Price(price.into()));
                self.add_order(Order {
                    reference: new_reference,
                    sequence,
                    price,
                    shares,
                    ..order
                })?;
                FeedEvent::Replaced {
                    reference: order.sequence,
                    price,
                    quantity: Quantity(shares.into()),
                }
            }
            Body::CrossTrade { shares, symbol, price, match_number, cross_type }
                if symbol == listed =>
            {
                self.used_match_numbers.insert(match_number).then_some(())?;
                let (price, quantity) = (Price(price.into()), Quantity(shares));
                FeedEvent::Uncrossed { auction: parse_auction(cross_type)?, price, quantity }
            }
            Body::Imbalance {
                paired_shares,
                imbalance_shares,
                direction,
                symbol,
                reference_price,
                cross_type,
                ..
            } if symbol == listed => FeedEvent::Imbalance {
                auction: parse_auction(cross_type)?,
                price: Price(reference_price.into()),
                paired_quantity: Quantity(paired_shares),
                imbalance_quantity: Quantity(imbalance_shares),
                imbalance_side: "BS".find(direction).map(|index| [Side::Buy, Side::Sell][index]),
            },
            _ => return None,
        })
    }

    fn add_order(&mut self, order: Order) -> Option<()> {
        self.used_references.insert(order.reference).then(|| self.orders.push(order))
    }

    /// Removes `shares`, or all of them, and returns what remains of the order.
    fn reduce_order(&mut self, reference: u64, shares: Option<u32>) -> Option<Order> {
        let index = self.orders.iter().position(|order| order.reference == reference)?;
        let order = &mut self.orders[index];
        order.shares = order.shares.checked_sub(shares.unwrap_or(order.shares))?;
        Some(if order.shares == 0 { self.orders.remove(index) } else { *order })
    }
}

fn parse_auction(cross_type: char) -> Option<Auction> {
    Some([Auction::Opening, Auction::Closing, Auction::Reopening]["OCH".find(cross_type)?])
}
