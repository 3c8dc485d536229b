//! Price-time order book of one instrument. `docs/concepts/rule-book.md` is its rule book.
//!
//! A [`Book`] is a pure state machine: the same actions give the same [`Event`]s and the same
//! encoding, whatever the hash seed. The books of a partition share one [`OrderPool`]: the owner of
//! each holds its [`BookHead`], and borrows the pool to handle a [`BookCommand`].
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
mod auction_price;
mod book;
mod capture;
mod command;
mod dated_orders;
mod encoding;
mod event;
mod fill_check;
pub mod format1;
mod hash_index;
mod ladder;
mod maker_scan;
mod matching;
mod offer_search;
mod order;
mod owners;
mod pool;
mod prefetch;
mod price_controls;
mod quotes;
mod removal;
mod selection;
mod stops;
mod store;
mod waiting;

pub use auction::{Indication, PhaseChange};
pub use book::{Book, BookHead, BookMut, BookRef};
pub use capture::{PoolCapture, SavedBook};
pub use command::{BookCommand, BookReply, Preparation};
pub use encoding::{DecodeError, SNAPSHOT_VERSION};
pub use event::Event;
pub use fill_check::MarketPurchase;
pub use hash_index::HashIndex;
pub use matching::MATCH_STEP_LENGTH;
pub use order::RestingOrder;
pub use owners::Owner;
pub use pool::{BookIndex, OrderPool, VISITS_PER_STEP};
pub use prefetch::{PREFETCH_ROUND_COUNT, PREFETCH_ROUND_LENGTH, Prefetcher};
pub use removal::ExpiryCursor;
pub use selection::{OrderFilter, OwnerCursor, SelectedOrder, Selection};
pub use stops::StopTrigger;
