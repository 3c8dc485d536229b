//! Finds messages in a byte stream and reads their fields.

use crate::{ParseValue, tag};
use ironfix_tagvalue::{Decoder, RawMessage, SOH};

/// The highest accepted `BodyLength`.
pub const MAX_BODY_LENGTH: usize = 8192;
const FRAME_START: &[u8] = b"8=FIX";
/// Bounds `BeginString` and `BodyLength` together, with room for leading zeros.
const MAX_PREFIX_LENGTH: usize = 32;
/// `10=nnn` and its delimiter.
const TRAILER_LENGTH: usize = 7;

/// What a byte stream starts with.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a box would allocate for every message")]
pub enum Frame<'a> {
    /// Possibly the start of a message.
    Incomplete,
    /// This many bytes that are no valid message. FIX ignores them.
    Garbled(usize),
    /// A message whose `BodyLength` is above [`MAX_BODY_LENGTH`].
    TooLong,
    /// A message with a correct length and checksum.
    Message(Message<'a>),
}

/// Classifies the start of `bytes`.
pub fn split_frame(bytes: &[u8]) -> Frame<'_> {
    let skip_to_next_start = || {
        let next_start = memchr::memmem::find(&bytes[1..], FRAME_START).map(|index| index + 1);
        // The last bytes may be the first of the next message.
        Frame::Garbled(next_start.unwrap_or(bytes.len().saturating_sub(FRAME_START.len()) + 1))
    };
    if !FRAME_START.starts_with(&bytes[..bytes.len().min(FRAME_START.len())]) {
        return skip_to_next_start();
    }
    let mut fields = bytes[..bytes.len().min(MAX_PREFIX_LENGTH)].splitn(3, |&byte| byte == SOH);
    let (Some(version), Some(length), Some(_)) = (fields.next(), fields.next(), fields.next())
    else {
        return match bytes.len() < MAX_PREFIX_LENGTH {
            true => Frame::Incomplete,
            false => skip_to_next_start(),
        };
    };
    let body_length = match length.strip_prefix(b"9=").map(u64::parse_value) {
        Some(Ok(body_length)) if body_length <= MAX_BODY_LENGTH as u64 => body_length as usize,
        Some(Ok(_)) => return Frame::TooLong,
        _ => return skip_to_next_start(),
    };
    let trailer_start = version.len() + length.len() + 2 + body_length;
    let Some(frame) = bytes.get(..trailer_start + TRAILER_LENGTH) else { return Frame::Incomplete };
    if !frame[trailer_start..].starts_with(b"10=") || frame.last() != Some(&SOH) {
        return skip_to_next_start();
    }
    // Skipping the whole frame keeps the work linear when frames are nested.
    let decoded = Decoder::new(frame).decode();
    decoded.map_or(Frame::Garbled(frame.len()), |raw| {
        let message_type = raw.get_field_str(tag::MSG_TYPE).expect("the decoder has validated it");
        Frame::Message(Message { raw, message_type })
    })
}

/// What is wrong with a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FieldProblem {
    /// A required field is absent.
    #[error("is missing")]
    Missing,
    /// The value is empty.
    #[error("has no value")]
    Empty,
    /// The value is well formed, but not allowed.
    #[error("has a value that is out of range or not supported")]
    OutOfRange,
    /// The value has more bytes than this.
    #[error("is longer than {0} characters")]
    TooLong(usize),
    /// The value has more significant decimal places than this.
    #[error("has more than {0} decimal places")]
    TooPrecise(usize),
    /// The value is not of the field's type.
    #[error("has an incorrect format")]
    Malformed,
    /// The field would change an order in a way that the venue does not implement.
    #[error("is not supported")]
    Unsupported,
    /// A CompID differs from the session's.
    #[error("is not the CompID of this session")]
    WrongCompId,
    /// `SendingTime` is implausible.
    #[error("is more than 2 minutes from the receiver's clock, or before OrigSendingTime")]
    WrongTime,
    /// FIX 4.4 does not define the message type.
    #[error("is not a message type of FIX 4.4")]
    UnknownType,
    /// The field occurs twice.
    #[error("appears more than once")]
    Repeated,
}

impl FieldProblem {
    /// Returns the `SessionRejectReason`.
    pub(crate) fn get_code(self) -> u32 {
        match self {
            Self::Missing => 1,
            Self::Unsupported => 2,
            Self::Empty => 4,
            Self::OutOfRange | Self::TooLong(_) | Self::TooPrecise(_) => 5,
            Self::Malformed => 6,
            Self::WrongCompId => 9,
            Self::WrongTime => 10,
            Self::UnknownType => 11,
            Self::Repeated => 13,
        }
    }
}

/// The cause of a session-level `Reject`. It omits the value, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("tag {tag} {problem}")]
pub struct FieldError {
    /// The field.
    pub tag: u32,
    /// What is wrong with it.
    pub problem: FieldProblem,
}

/// A received message. A field is validated when it is read, so unknown fields and repeating groups
/// are ignored.
#[derive(Debug)]
pub struct Message<'a> {
    raw: RawMessage<'a>,
    message_type: &'a str,
}

impl<'a> Message<'a> {
    /// Returns the whole frame.
    pub fn get_bytes(&self) -> &'a [u8] {
        self.raw.buffer()
    }

    /// Returns `MsgType`.
    pub fn get_type(&self) -> &'a str {
        self.message_type
    }

    /// Returns the tag and value of every field except the checksum.
    pub fn iterate_fields(&self) -> impl Iterator<Item = (u32, &'a [u8])> {
        self.raw.fields().map(|field| (field.tag, field.value))
    }

    fn find_bytes(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldProblem> {
        let mut fields = self.iterate_fields().filter(|field| field.0 == tag);
        match (fields.next(), fields.next()) {
            (_, Some(_)) => Err(FieldProblem::Repeated),
            (Some((_, [])), _) => Err(FieldProblem::Empty),
            (field, _) => Ok(field.map(|(_, value)| value)),
        }
    }

    /// Reads an optional field.
    pub fn find_field<T: ParseValue<'a>>(&self, tag: u32) -> Result<Option<T>, FieldError> {
        let value = self.find_bytes(tag).and_then(|bytes| bytes.map(T::parse_value).transpose());
        value.map_err(|problem| FieldError { tag, problem })
    }

    /// Reads a required field.
    pub fn get_field<T: ParseValue<'a>>(&self, tag: u32) -> Result<T, FieldError> {
        self.find_field(tag)?.ok_or(FieldError { tag, problem: FieldProblem::Missing })
    }

    /// Reads a Boolean field that is `N` by default.
    pub fn get_flag(&self, tag: u32) -> Result<bool, FieldError> {
        Ok(self.find_field(tag)?.unwrap_or(false))
    }
}
