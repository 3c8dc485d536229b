//! FIX 4.4 order entry, without I/O or clocks. `docs/members/fix.md` is the specification.
//!
//! | Layer | Types |
//! |---|---|
//! | tag-value encoding | [`split_frame`], [`Message`], [`Writer`] |
//! | session layer, for either side | [`Link`] |
//! | orders, reports and recovery on the venue's side | [`Acceptor`] |
//!
//! A time of type `u64` is in nanoseconds on the caller's monotonic clock.

mod acceptor;
mod link;
mod message;
pub mod message_type;
mod scanner;
pub mod tag;
mod value;
mod writer;

pub use acceptor::{
    Acceptor, AcceptorContext, Effect, LabeledRequest, Logon, MIN_ORDER_LIFETIME,
    REPLAY_COMPLETE_ID, RequestIds, StoredState, VENUE_COMP_ID,
};
pub use link::{CompId, Disconnect, Handler, Link, Output, Received};
pub use message::{FieldError, FieldProblem, Frame, MAX_BODY_LENGTH, Message, split_frame};
pub use value::{FormatValue, ParseValue, ReportId, ValueBuffer};
pub use writer::Writer;

const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1000 * MILLISECOND;

/// The headline of the `News` that announces a restore or a forced recovery.
pub const HISTORY_CHANGED_HEADLINE: &str = "History changed";
/// The `Headline` of the `News` that replaces reports which are no longer retained.
pub const REPORTS_EXPIRED_HEADLINE: &str = "Reports expired";
