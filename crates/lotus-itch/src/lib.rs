//! Codecs for ITCH 5.0 and GLIMPSE 5.0 messages, and for their transports: [`mold`] (MoldUDP64)
//! and [`soup`] (SoupBinTCP). They have no state and do no I/O.
//!
//! `docs/members/market-data.md` describes how the venue uses them.

mod field;
mod message;
pub mod mold;
mod session;
pub mod soup;
#[cfg(test)]
mod tests;

pub use field::append_block;
pub use message::{Body, Message, SnapshotEnd};
pub use session::{
    ADDRESSES_TEXT, Content, EXPIRED_TEXT, HISTORY_CHANGED_TEXT, SessionName, parse_day,
    select_first_day,
};

/// Why bytes cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end within a field, or continue after the last one.
    #[error("the length does not match the type")]
    InvalidLength,
    /// The type byte of a message or packet is not defined.
    #[error("type '{}' is unknown", .0.escape_ascii())]
    UnknownType(u8),
    /// The named field has a value outside its range.
    #[error("the {0} is invalid")]
    InvalidField(&'static str),
}
