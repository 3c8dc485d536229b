//! History checker and naive reference book.
//!
//! Clients write what they send and receive into a [`Recording`]. After the run, one
//! [`PartitionChecker`] per partition compares that partition's recording with its journal, and the
//! journal with a [`ReferenceBook`] per instrument. Partitions are independent, so they can be
//! checked in parallel or one at a time.
//!
//! This crate depends only on `lotus-types`. It shares no matching code with the venue.
//!
//! ```
//! use lotus_check::{CheckOptions, PartitionChecker, Recording};
//! use lotus_types::{JournalRecord, PartitionId};
//!
//! # let journal: Vec<JournalRecord> = Vec::new();
//! let recording = Recording::new(1);
//! let partition = PartitionId(0);
//! let mut checker =
//!     PartitionChecker::new(partition, recording.get_partition(partition), CheckOptions::default());
//! for record in &journal {
//!     checker.check_record(record);
//! }
//! assert_eq!(checker.finish().violations, Vec::<String>::new());
//! ```

mod cancel_jobs;
mod checker;
mod drop_copy;
mod gaps;
mod journal;
mod protection;
mod quotes;
mod recording;
mod reference_book;
mod risk_controls;
mod session;
mod subscriber;
mod trade_break;
mod trading_day;
mod violations;

pub use checker::{CheckOptions, CheckResult, PartitionChecker};
pub use recording::{
    CompactEncoder, InstrumentSnapshot, PartitionRecording, Recording, SentRequest, SessionEvent,
    Snapshot, SubscriberEvent, SubscriberId, VisibleOrder,
};
pub use reference_book::{ReferenceBook, ReferenceEvent, ReferenceOrder};
pub use risk_controls::CreditChecker;
