//! Price-time order book of one instrument. `docs/matching.md` is its rule book.
//!
//! A [`Book`] is a pure state machine: the same actions give the same [`Event`]s and the same
//! encoding, whatever the hash seed.
//!
//! ```
//! use lotus_book::Book;
//! use lotus_types::*;
//!
//! let symbol = "ACME".parse().unwrap();
//! let mut book = Book::new(Instrument { symbol, tick_size: Price(100), lot_size: Quantity(1) }, 7);
//! let mut events = Vec::new();
//! for (session, side) in [(SessionId(1), Side::Sell), (SessionId(2), Side::Buy)] {
//!     let (order_id, price, quantity) = (OrderId(1), Some(Price(1_000_000)), Quantity(50));
//!     let action = Action::New { order_id, side, price, quantity, time_in_force: TimeInForce::Day };
//!     book.apply(session, &action, &mut events).unwrap();
//! }
//! assert!(matches!(events[2].get_feed_event(), FeedEvent::Executed { quantity: Quantity(50), .. }));
//! assert_eq!(book.get_order_count(), 0);
//! ```

mod arena;
mod book;
mod encoding;
mod event;
mod ladder;
mod order_index;
mod store;

pub use book::Book;
pub use encoding::DecodeError;
pub use event::Event;
pub use store::RestingOrder;
