//! The native order and market-data protocol of Lotus Exchange.
//!
//! Messages are little-endian Simple Binary Encoding (SBE) 1.0, each preceded by a two-byte frame
//! length. `schema/lotus.xml` in this crate is the schema, and `docs/members/protocol.md` specifies the
//! behaviour. The crate does no I/O, and only messages with a repeating group or text allocate.
//!
//! ```
//! use lotus_protocol::ClientMessage;
//!
//! let message = ClientMessage::Heartbeat { client_time: 7 };
//! let mut bytes = Vec::new();
//! message.encode(&mut bytes);
//! assert_eq!(ClientMessage::decode(&bytes[..5]), Ok(None));
//! assert_eq!(ClientMessage::decode(&bytes), Ok(Some((message, bytes.len()))));
//! ```

mod error;
mod field;
mod frame;
mod layout;
mod message;
mod report_frame;
mod request_ids;
#[cfg(test)]
mod schema_tests;
mod tail;

pub use error::ProtocolError;
pub use layout::Message;
pub use lotus_types::MAX_PARTITION_COUNT;
pub use message::{
    ClientMessage, LogoutReason, PartitionPosition, ServerMessage, SubscribeRejectReason,
    TradePageEnd,
};
pub use report_frame::{ReportFrame, encode_report};
pub use request_ids::{
    FIRST_REQUEST_ID_RANGE, MAX_REQUEST_ID_STEP, is_next_request_id, issue_first_request_id,
};

/// The only `protocol_version` that the venue accepts, and the `version` of the schema.
pub const PROTOCOL_VERSION: u16 = 3;

/// The `schemaId` of every message header.
pub const SCHEMA_ID: u16 = 0x4c58;

/// Length of the largest frame in bytes, header included. A longer frame is refused from its first
/// two bytes, so an input buffer of this size always makes progress.
pub const MAX_MESSAGE_LENGTH: usize = 32_768;

/// Longest `text` of a logout in bytes. Encoding truncates a longer one.
pub const MAX_TEXT_LENGTH: usize = 512;

/// The `value` of a [`LogoutReason::Move`] from a gateway that cannot serve any of its sessions.
pub const MOVE_ALL_SESSIONS: u64 = 1;

/// A connection is closed after this many heartbeat intervals without a message from the client.
pub const IDLE_INTERVAL_COUNT: u32 = 3;
/// The `from_number` of a subscription that starts with the current trading day's first message.
pub const DAY_START_NUMBER: u64 = u64::MAX;

/// How far a program's first epoch is above the highest one that it knows, if its clock is behind
/// that. The earlier program adds 1 with each attempt to reconnect, and must stay below.
pub const LOGIN_EPOCH_MARGIN: u64 = 1000;
