//! The canonical encoding of a book: a header and then its orders in priority order, in postcard.
//!
//! It contains nothing that depends on slots or hashes, so equal books give equal bytes. The
//! enclosing snapshot supplies the format version and the checksum.

use crate::{Book, RestingOrder};
use lotus_types::{Instrument, Price, Quantity, Sequence, Side};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// Leaves room for 2^63 further events.
const MAX_SEQUENCE: Sequence = Sequence(1 << 63);

#[derive(Serialize, Deserialize)]
struct Header {
    instrument: Instrument,
    last_sequence: Sequence,
    is_halted: bool,
    order_count: u64,
}

/// Bytes that are not the encoding of a valid book.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated or malformed.
    #[error("the book encoding is malformed")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the last order.
    #[error("the book encoding has {0} trailing bytes")]
    TrailingBytes(usize),
    /// The sequence number could overflow.
    #[error("last_sequence {0} exceeds {MAX_SEQUENCE}")]
    InvalidSequence(Sequence),
    /// An order violates an invariant of the book.
    #[error("{order:?} {cause}")]
    InvalidOrder {
        /// The first such order.
        order: RestingOrder,
        /// The violation.
        cause: &'static str,
    },
    /// Two orders share a reference.
    #[error("two orders have the reference {0}")]
    DuplicateReference(Sequence),
}

impl Book {
    /// Appends the canonical encoding of the book to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let Self { instrument, last_sequence, is_halted, .. } = *self;
        let order_count = self.get_order_count() as u64;
        append_value(&Header { instrument, last_sequence, is_halted, order_count }, output);
        self.iterate_orders().for_each(|order| append_value(&order, output));
    }

    /// Restores a book from exactly the bytes of one [`encode`](Self::encode) call, and checks
    /// every invariant that matching relies on. See [`new`](Self::new) for `hash_seed`.
    pub fn decode(bytes: &[u8], hash_seed: u64) -> Result<Self, DecodeError> {
        let (header, mut remainder) = postcard::take_from_bytes::<Header>(bytes)?;
        let Header { instrument, last_sequence, is_halted, order_count } = header;
        if last_sequence > MAX_SEQUENCE {
            return Err(DecodeError::InvalidSequence(last_sequence));
        }
        let mut book = Self { last_sequence, is_halted, ..Self::new(instrument, hash_seed) };
        let mut previous = None;
        let mut references = Vec::new();
        for _ in 0..order_count {
            let order: RestingOrder;
            (order, remainder) = postcard::take_from_bytes(remainder)?;
            if let Some(cause) = book.find_violation(&order, previous.replace(order)) {
                return Err(DecodeError::InvalidOrder { order, cause });
            }
            book.store.insert_order(book.store.create_key(order.session, order.order_id), order);
            references.push(order.reference);
        }
        references.sort_unstable();
        if let Some(pair) = references.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(DecodeError::DuplicateReference(pair[0]));
        }
        match remainder.len() {
            0 => Ok(book),
            length => Err(DecodeError::TrailingBytes(length)),
        }
    }

    /// Tick and lot size are not checked, because they can change while an order rests.
    fn find_violation(
        &self,
        order: &RestingOrder,
        previous: Option<RestingOrder>,
    ) -> Option<&'static str> {
        let total_quantity = order.open_quantity.0.saturating_add(order.executed_quantity.0);
        if !(Price(1)..=Price::MAX).contains(&order.price) {
            Some("has a price out of range")
        } else if order.open_quantity.0 == 0 || total_quantity > Quantity::MAX.0 {
            Some("has a quantity out of range")
        } else if !(Sequence(1)..=self.last_sequence).contains(&order.reference) {
            Some("has a reference outside 1..=last_sequence")
        } else if previous.is_some_and(|previous| get_rank(&previous) >= get_rank(order)) {
            Some("is out of priority order")
        } else if self.store.find_maker(order.side, Some(order.price)).is_some() {
            Some("crosses the opposite side")
        } else if self.contains_order(order.session, order.order_id) {
            Some("repeats a session and order id")
        } else {
            None
        }
    }
}

/// Returns a key that increases in the order of [`Book::iterate_orders`].
fn get_rank(order: &RestingOrder) -> impl Ord + use<> {
    let offer_price = (order.side == Side::Sell).then_some(order.price);
    (offer_price, Reverse(order.price), order.reference)
}

fn append_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
}
