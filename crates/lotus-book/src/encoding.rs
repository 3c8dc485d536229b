//! The canonical encoding of a book: a header and then its orders in priority order and its waiting
//! ones, in postcard.
//!
//! It contains nothing that depends on slots or hashes, so equal books give equal bytes. The
//! enclosing snapshot supplies the format version and the checksum.

use crate::book::BookState;
use crate::{Book, BookHead, OrderPool, RestingOrder, format1};
use lotus_types::{
    OrderOptions, Price, Quantity, Sequence, Side, TradingPhase, TradingRules, append_encoded,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::ops::{Deref, RangeInclusive};

/// The version of the snapshots that contain what [`Book::encode`] writes.
pub const SNAPSHOT_VERSION: u16 = 5;
/// Leaves room for 2^63 further events.
const MAX_SEQUENCE: Sequence = Sequence(1 << 63);
const VALID_PRICES: RangeInclusive<Price> = Price(1)..=Price::MAX;

#[derive(Serialize, Deserialize)]
struct Header<State = BookState<TradingRules>> {
    state: State,
    order_count: u64,
}

/// Bytes that are not the encoding of a valid book.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// This build does not know the version.
    #[error("the book encoding has version {0}, expected 1 to {SNAPSHOT_VERSION}")]
    UnsupportedVersion(u16),
    /// The bytes are truncated or malformed.
    #[error("the book encoding is malformed")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the last order.
    #[error("the book encoding has {0} trailing bytes")]
    TrailingBytes(usize),
    /// The sequence number could overflow.
    #[error("last_sequence {0} exceeds {MAX_SEQUENCE}")]
    InvalidSequence(Sequence),
    /// The last price, the reference price or the anchor price is not a valid price.
    #[error("the reference price {0} is out of range")]
    InvalidPrice(Price),
    /// An order violates an invariant of the book.
    #[error("{order:?} {cause}")]
    InvalidOrder {
        /// The first such order.
        order: Box<RestingOrder>,
        /// The violation.
        cause: &'static str,
    },
    /// Two orders share a reference.
    #[error("two orders have the reference {0}")]
    DuplicateReference(Sequence),
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Appends the canonical encoding of the book to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let state = self.head.state.replace_rules(self.store.pool.rules);
        encode_book(state, self.get_order_count(), self.iterate_live_orders(), output);
    }
}

pub(crate) fn encode_book(
    state: BookState<TradingRules>,
    order_count: usize,
    orders: impl Iterator<Item = RestingOrder>,
    output: &mut Vec<u8>,
) {
    append_encoded(output, &Header { state, order_count: order_count as u64 });
    for order in orders {
        append_encoded(output, &order);
        if order.options.display_quantity != 0 {
            append_encoded(output, &order.first_reference);
        }
    }
}

impl Book {
    /// Restores a book with a pool of its own. See [`BookHead::decode`] and [`OrderPool::new`].
    pub fn decode(bytes: &[u8], version: u16, hash_seed: u64) -> Result<Self, DecodeError> {
        let mut pool = Box::new(OrderPool::new(hash_seed));
        Ok(Self::open(Box::new(BookHead::decode(bytes, version, &mut pool)?), pool))
    }
}

impl BookHead {
    /// Adds a book to `pool` from exactly the bytes of one [`Book::encode`] call in a snapshot of
    /// `version`, and checks every invariant that matching relies on. After an error, `pool` must be
    /// discarded.
    pub fn decode(bytes: &[u8], version: u16, pool: &mut OrderPool) -> Result<Self, DecodeError> {
        match version {
            1 => Self::decode_layout::<format1::BookState, format1::RestingOrder>(
                bytes, version, pool,
            ),
            2..=SNAPSHOT_VERSION => {
                Self::decode_layout::<BookState<TradingRules>, RestingOrder>(bytes, version, pool)
            }
            _ => Err(DecodeError::UnsupportedVersion(version)),
        }
    }

    fn decode_layout<State, Order>(
        bytes: &[u8],
        version: u16,
        pool: &mut OrderPool,
    ) -> Result<Self, DecodeError>
    where
        State: DeserializeOwned + Into<BookState<TradingRules>>,
        Order: DeserializeOwned + Into<RestingOrder>,
    {
        let (header, mut remainder) = postcard::take_from_bytes::<Header<State>>(bytes)?;
        let state: BookState<TradingRules> = header.state.into();
        pool.rules = state.rules;
        let state = state.replace_rules(());
        if state.last_sequence > MAX_SEQUENCE {
            return Err(DecodeError::InvalidSequence(state.last_sequence));
        }
        let mut prices =
            [state.last_price, state.reference_price, state.anchor.map(|anchor| anchor.price)]
                .into_iter()
                .flatten();
        if let Some(price) = prices.find(|price| !VALID_PRICES.contains(price)) {
            return Err(DecodeError::InvalidPrice(price));
        }
        let mut orders = Vec::new();
        for _ in 0..header.order_count {
            let order: Order;
            (order, remainder) = postcard::take_from_bytes(remainder)?;
            let mut order: RestingOrder = order.into();
            if version >= 4 && order.options.display_quantity != 0 {
                (order.first_reference, remainder) = postcard::take_from_bytes(remainder)?;
            }
            if let Some(cause) = state.find_violation(&order, &orders) {
                return Err(DecodeError::InvalidOrder { order: order.into(), cause });
            }
            orders.push(order);
        }
        orders.sort_unstable_by_key(|order| order.reference);
        if let Some(pair) = orders.windows(2).find(|pair| pair[0].reference == pair[1].reference) {
            return Err(DecodeError::DuplicateReference(pair[0].reference));
        }
        let mut head = Self::new(state.instrument, pool);
        head.state = state;
        let mut book = Book::open(&mut head, pool);
        for order in orders {
            let key = book.store.create_key(order.session, order.order_id);
            if book.store.find_slot(key).is_some() {
                let cause = "repeats a session and order id";
                return Err(DecodeError::InvalidOrder { order: order.into(), cause });
            }
            match order.is_waiting() {
                true => book.insert_waiting_order(key, order),
                false => book.store.insert_order(key, order),
            }
        }
        match remainder.len() {
            0 => Ok(head),
            length => Err(DecodeError::TrailingBytes(length)),
        }
    }
}

impl BookState {
    /// Tick and lot size are not checked, because they can change while an order rests.
    fn find_violation(
        &self,
        order: &RestingOrder,
        earlier_orders: &[RestingOrder],
    ) -> Option<&'static str> {
        let best_bid = earlier_orders.first().filter(|first| first.side == Side::Buy);
        let total_quantity = order.open_quantity.0.saturating_add(order.executed_quantity.0);
        let max_traded_value = u128::from(order.executed_quantity.0) * u128::from(Price::MAX.0);
        let is_auction_only = order.time_in_force.is_auction_only();
        let price = order.price.max(order.options.terms.stop_price);
        if !VALID_PRICES.contains(&price.max(Price(is_auction_only.into()))) {
            Some("has a price out of range")
        } else if order.open_quantity.0 == 0 || total_quantity > Quantity::MAX.0 {
            Some("has a quantity out of range")
        } else if order.traded_value > max_traded_value {
            Some("has a traded value out of range")
        } else if !has_valid_display(order) {
            Some("has a hidden quantity that does not fit its display quantity")
        } else if !order.time_in_force.can_stay_live() {
            Some("has a time in force that cannot rest")
        } else if !(Sequence(1)..=self.last_sequence).contains(&order.reference) {
            Some("has a reference outside 1..=last_sequence")
        } else if earlier_orders
            .last()
            .is_some_and(|previous| get_rank(previous) >= get_rank(order))
        {
            Some("is out of priority order")
        } else if self.phase == TradingPhase::Continuous
            && !order.is_waiting()
            && order.side == Side::Sell
            && best_bid.is_some_and(|bid| bid.price >= order.price)
        {
            Some("crosses the opposite side")
        } else {
            None
        }
    }
}

fn has_valid_display(order: &RestingOrder) -> bool {
    let displayed_quantity = order.open_quantity.0.saturating_sub(order.hidden_quantity.0);
    match u64::from(order.options.display_quantity) {
        0 => order.hidden_quantity.0 == 0,
        display_quantity => {
            (1..=display_quantity).contains(&displayed_quantity)
                && order.open_quantity.0 <= display_quantity * OrderOptions::MAX_ICEBERG_RATIO
        }
    }
}

/// Returns a key that increases in the order of [`Book::iterate_live_orders`].
fn get_rank(order: &RestingOrder) -> impl Ord + use<> {
    let offer_price = (order.side == Side::Sell).then_some(order.price);
    match order.get_waiting_class() {
        class @ Some(_) => (class, None, Reverse(Price(0)), order.reference),
        None => (None, offer_price, Reverse(order.price), order.reference),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{FirmId, Instrument, OrderId, SessionId, Symbol, TimeInForce};

    /// Two bids at one price and one offer, after ten events.
    fn create_contents() -> (Header, [RestingOrder; 3]) {
        let symbol = Symbol(*b"TEST\0\0\0\0");
        let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
        let orders = [(1, Side::Buy, 10), (2, Side::Buy, 10), (3, Side::Sell, 11)];
        let orders = orders.map(|(id, side, price)| RestingOrder {
            reference: Sequence(id),
            first_reference: Sequence(0),
            session: SessionId(7),
            firm: FirmId(4),
            order_id: OrderId(id),
            side,
            price: Price(price),
            open_quantity: Quantity(5),
            hidden_quantity: Quantity(0),
            executed_quantity: Quantity(0),
            traded_value: 0,
            time_in_force: TimeInForce::Day,
            options: OrderOptions::NONE,
        });
        let state =
            BookState { last_sequence: Sequence(10), ..Book::new(instrument, 1).head.state }
                .replace_rules(TradingRules::default());
        (Header { state, order_count: 3 }, orders)
    }

    fn encode_contents((header, orders): (Header, [RestingOrder; 3])) -> Vec<u8> {
        postcard::to_stdvec(&(header, orders)).unwrap()
    }

    #[test]
    fn keeps_the_stored_format() {
        let old_header = &b"TEST\0\0\0\0\x01\x01\x0a\x03\0\0\0\0\0\0\0\0\0\x03"[..];
        let header = &b"TEST\0\0\0\0\x01\x01\x0a\x03\0\0\0\0\0\0\0\0\0\x01\0\0\0\x03"[..];
        let orders = b"\x01\x07\x04\x01\0\x0a\x05\0\0\0\0\0\0\0\
            \x02\x07\x04\x02\0\x0a\x05\0\0\0\0\0\0\0\
            \x03\x07\x04\x03\x01\x0b\x05\0\0\0\0\0\0\0";
        let expected = [header, orders].concat();
        for (version, header) in [(1, old_header), (SNAPSHOT_VERSION, header)] {
            let book = Book::decode(&[header, orders].concat(), version, 1).unwrap();
            let mut actual = Vec::new();

            book.encode(&mut actual);

            assert_eq!(book.iterate_orders().collect::<Vec<_>>(), create_contents().1);
            assert_eq!(actual, expected);
        }
        assert_eq!(
            Book::decode(&expected, 99, 1).unwrap_err(),
            DecodeError::UnsupportedVersion(99)
        );
    }

    #[test]
    fn rejects_each_violated_invariant() {
        type Mutation = fn(&mut Header, &mut [RestingOrder; 3]);
        let cases: [(Mutation, &str); 19] = [
            (|header, _| header.state.last_sequence.0 = u64::MAX, "exceeds"),
            (|header, _| header.state.last_price = Some(Price(u64::MAX)), "reference price"),
            (|_, orders| orders[0].traded_value = 1, "traded value"),
            (|_, orders| orders[0].hidden_quantity.0 = 1, "hidden quantity"),
            (|_, orders| orders[0].options.display_quantity = 4, "hidden quantity"),
            (|_, orders| orders[0].time_in_force = TimeInForce::FillOrKill, "cannot rest"),
            (|header, _| header.order_count = u64::MAX, "malformed"),
            (|header, _| header.order_count = 2, "14 trailing bytes"),
            (|_, orders| orders[1].price.0 = 0, "price out of range"),
            (|_, orders| orders[2].price.0 = u64::MAX, "price out of range"),
            (|_, orders| orders[0].open_quantity.0 = 0, "quantity out of range"),
            (|_, orders| orders[0].executed_quantity.0 = u64::MAX, "quantity out of range"),
            (|_, orders| orders[2].reference.0 = 11, "reference outside"),
            (|_, orders| orders[2].reference.0 = 1, "two orders have the reference 1"),
            (|_, orders| orders.swap(0, 1), "priority order"),
            (|_, orders| orders.swap(1, 2), "priority order"),
            (|_, orders| orders[0].price.0 = 9, "priority order"),
            (|_, orders| orders[2].price.0 = 10, "crosses"),
            (|_, orders| orders[2].order_id.0 = 1, "repeats"),
        ];
        for (mutate, expected) in cases {
            let mut contents = create_contents();
            mutate(&mut contents.0, &mut contents.1);
            let actual = Book::decode(&encode_contents(contents), SNAPSHOT_VERSION, 1)
                .unwrap_err()
                .to_string();
            assert!(actual.contains(expected), "expected {expected:?}, got {actual:?}");
        }
    }

    #[test]
    fn rejects_every_truncation() {
        let bytes = encode_contents(create_contents());
        for length in 0..bytes.len() {
            assert!(
                Book::decode(&bytes[..length], SNAPSHOT_VERSION, 1).is_err(),
                "length {length} was accepted"
            );
        }
    }
}
