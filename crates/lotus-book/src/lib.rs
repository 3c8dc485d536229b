//! Price-time order book of one instrument. `docs/rule-book.md` is its rule book.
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
//!     let (time_in_force, options) = (TimeInForce::Day, OrderOptions::NONE);
//!     let action = Action::New { order_id, side, price, quantity, time_in_force, options };
//!     let origin = Origin { session, firm: FirmId(session.0), timestamp: Timestamp(0) };
//!     book.apply(origin, &action, &mut events).unwrap();
//! }
//! assert!(matches!(events[2].get_feed_event(), FeedEvent::Executed { quantity: Quantity(50), .. }));
//! assert_eq!(book.get_order_count(), 0);
//! ```

mod arena;
mod auction;
mod book;
mod encoding;
mod event;
pub mod format1;
mod ladder;
mod matching;
mod order;
mod order_index;
mod prefetch;
mod price_controls;
mod removal;
mod store;

pub use auction::PhaseChange;
pub use book::Book;
pub use encoding::{DecodeError, SNAPSHOT_VERSION};
pub use event::Event;
pub use order::RestingOrder;
pub use prefetch::{PREFETCH_BATCH_LENGTH, prefetch_actions};
pub use removal::ExpiryCursor;
