//! The trading processes of Lotus Exchange, free of I/O and clocks.
//!
//! [`Node::start`] builds a node's supervision tree. An order takes this path through it:
//!
//! 1. `gateway`: a session process gives it a deadline and forwards it to the partition's leader.
//! 2. `partition`: it is sequenced into a log entry, after any wait in its instrument's mailbox.
//! 3. `ledger`: once that entry is committed, every replica applies it to the owner's book.
//! 4. `gateway` and `feed`: the leader's reports reach the sessions, and the events the subscribers.
//!
//! `history` recomputes past states and output from the log, and [`audit`] does so offline.
//! `docs/architecture.md` explains the design.

pub mod audit;
mod connection;
mod dispatch;
mod encoding;
mod feed;
mod frames;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gateway;
mod history;
pub mod journal_copy;
mod ledger;
mod market;
mod node;
mod operator;
mod options;
mod packing;
mod partition;
mod presence;
mod reference;
mod status;

pub use feed::MoldOptions;
pub use history::{HistoryError, RetentionOptions, TradePage, TradeQuery, TradeSide};
pub use ledger::{ApplyError, CommandPosition, FirmRisk};
pub use market::{Interruption, MarketError, MarketOptions, MarketRequest, MarketStatus};
pub use node::Node;
pub use operator::OperatorCommand;
pub use options::{NodeOptions, PlantedBug, VenueOptions};
pub use partition::{Depth, RecentTrade};
pub use reference::{
    FirmLimits, FirmRecord, LoginRecord, Logins, ReferenceChange, ReferenceError, ReferenceRecord,
    SecretHashes,
};
pub use status::{GatewayStatus, NodeStatus, PartitionPhase, PartitionStatus, RetentionStatus};
