//! Decoding errors.

use crate::{MAX_MESSAGE_LENGTH, SCHEMA_ID, frame::HEADER_LENGTH};

/// Bytes that are not a valid message. The stream cannot be resynchronized, so the receiver closes
/// the connection. No variant holds bytes of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// The frame length is below the header length or above [`MAX_MESSAGE_LENGTH`].
    #[error("frame_length {0} is outside {HEADER_LENGTH}..={MAX_MESSAGE_LENGTH}")]
    FrameLength(u16),
    /// The header names another schema.
    #[error("schema_id {0} is not {SCHEMA_ID}")]
    SchemaId(u16),
    /// The schema has no such message in this direction.
    #[error("template_id {0} is not a message of this direction")]
    TemplateId(u16),
    /// A length or count is too small for the known fields, exceeds the frame or exceeds a limit.
    #[error("{message}: {field} {value} is outside {minimum}..={maximum}")]
    Length {
        /// Name of the message in the schema.
        message: &'static str,
        /// The length or count.
        field: &'static str,
        /// Its value.
        value: usize,
        /// Lowest valid value.
        minimum: usize,
        /// Highest value that is valid in this frame.
        maximum: usize,
    },
    /// The frame ends before the header of a repeating group or text.
    #[error("{message}: the frame ends before {field}")]
    Missing {
        /// Name of the message in the schema.
        message: &'static str,
        /// Name of the group or text.
        field: &'static str,
    },
    /// An enumeration has an undefined value.
    #[error("{message}: {field} has the undefined value {value}")]
    Value {
        /// Name of the message in the schema.
        message: &'static str,
        /// Name of the field.
        field: &'static str,
        /// Its value.
        value: u8,
    },
}
