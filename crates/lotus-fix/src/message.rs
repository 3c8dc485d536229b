//! Finds messages in a byte stream and reads their fields.

use crate::{ParseValue, tag};
use ironfix_tagvalue::checksum::parse_checksum;
use ironfix_tagvalue::{Decoder, SOH};
use lotus_types::Timestamp;
use smallvec::SmallVec;
use std::cell::OnceCell;

/// The highest accepted `BodyLength`.
pub const MAX_BODY_LENGTH: usize = 8192;
const FRAME_START: &[u8] = b"8=FIX";
/// Bounds `BeginString` and `BodyLength` together, with room for leading zeros.
const MAX_PREFIX_LENGTH: usize = 32;
/// `10=nnn` and its delimiter.
const TRAILER_LENGTH: usize = 7;
/// How much of a message above [`MAX_BODY_LENGTH`] is searched for its `MsgSeqNum`.
const MAX_HEADER_LENGTH: usize = 512;
/// The lowest tag that gives the length of a data field, whose value may contain the delimiter.
const MIN_LENGTH_TAG: u32 = 90;
/// The tags below this, which include all that an order needs, are found without a search.
const INDEXED_TAG_COUNT: usize = 128;
/// Marks a tag that is repeated, or whose position does not fit.
const UNKNOWN_POSITION: u8 = u8::MAX;

/// Unlike the library's function, it is vectorized although overflows are checked.
pub(crate) fn compute_checksum(bytes: &[u8]) -> u8 {
    bytes.iter().fold(0, |sum, &byte| sum.wrapping_add(byte))
}

/// What a byte stream starts with.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a box would allocate for every message")]
pub enum Frame<'a> {
    /// Possibly the start of a message.
    Incomplete,
    /// This many bytes that are no valid message. FIX ignores them.
    Garbled(usize),
    /// A `BodyLength` above [`MAX_BODY_LENGTH`], without a `MsgSeqNum` that a `Reject` could name.
    TooLong,
    /// A message with a correct length and checksum, or the header of one that is too long. If its
    /// fields are malformed it is rejected, not ignored: its resend would be identical.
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
        Some(Ok(_)) => {
            let fallback =
                if bytes.len() < MAX_HEADER_LENGTH { Frame::Incomplete } else { Frame::TooLong };
            return split_oversized_header(bytes).map_or(fallback, Frame::Message);
        }
        _ => return skip_to_next_start(),
    };
    let body_start = version.len() + length.len() + 2;
    let trailer_start = body_start + body_length;
    let Some(frame) = bytes.get(..trailer_start + TRAILER_LENGTH) else { return Frame::Incomplete };
    if !frame[trailer_start - 1..].starts_with(b"\x0110=") || frame.last() != Some(&SOH) {
        return skip_to_next_start();
    }
    // Skipping the whole frame keeps the work linear when frames are nested.
    let (content, trailer) = frame.split_at(trailer_start);
    match parse_checksum(&trailer[3..6]) == Some(compute_checksum(content)) {
        true if content[body_start..].starts_with(b"35=") => {
            Frame::Message(Message::decode(frame, content))
        }
        true => classify_misplaced_type(Message::decode(frame, content)),
        false => Frame::Garbled(frame.len()),
    }
}

/// FIX ignores a `message` whose `MsgType` is not its third field. A resend is rejected instead,
/// because no later one would fill the gap.
#[cold]
fn classify_misplaced_type(mut message: Message<'_>) -> Frame<'_> {
    if message.syntax_error.is_none() && !message.has_value(tag::POSS_DUP_FLAG, "Y") {
        return Frame::Garbled(message.bytes.len());
    }
    let error = FieldError { tag: tag::MSG_TYPE, problem: FieldProblem::OutOfOrder };
    message.syntax_error.get_or_insert(error);
    Frame::Message(message)
}

/// Returns the fields up to `MsgSeqNum`. The remainder is then skipped as garbled, without a buffer.
#[cold]
fn split_oversized_header(bytes: &[u8]) -> Option<Message<'_>> {
    let bytes = &bytes[..bytes.len().min(MAX_HEADER_LENGTH)];
    let start = memchr::memmem::find(bytes, b"\x0134=")? + 1;
    let header = &bytes[..=start + memchr::memchr(SOH, &bytes[start..])?];
    let error =
        FieldError { tag: tag::BODY_LENGTH, problem: FieldProblem::TooHigh(MAX_BODY_LENGTH) };
    Some(Message { syntax_error: Some(error), ..Message::decode(header, header) })
}

/// What is wrong with a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FieldProblem {
    /// The next field is not of the form `tag=value`.
    #[error("is followed by a field without a valid tag")]
    InvalidNextTag,
    /// The value is above this limit.
    #[error("is above {0}")]
    TooHigh(usize),
    /// The length of a data field differs from the value of this, its length field.
    #[error("is not the length in bytes of the data field after it")]
    WrongDataLength,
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
    /// The field would change a request in a way that the venue does not implement.
    #[error("or its value is not supported")]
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
    /// `MsgType` is not the third field.
    #[error("is not the third field")]
    OutOfOrder,
}

impl FieldProblem {
    /// Returns the `SessionRejectReason`.
    pub(crate) fn get_code(self) -> u32 {
        match self {
            Self::InvalidNextTag => 0,
            Self::Missing => 1,
            Self::Unsupported => 2,
            Self::Empty => 4,
            Self::OutOfRange | Self::TooHigh(_) | Self::TooLong(_) | Self::TooPrecise(_) => 5,
            Self::Malformed | Self::WrongDataLength => 6,
            Self::WrongCompId => 9,
            Self::WrongTime => 10,
            Self::UnknownType => 11,
            Self::Repeated => 13,
            Self::OutOfOrder => 14,
        }
    }
}

/// The cause of a rejection. It omits the value, which may be a secret.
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
    bytes: &'a [u8],
    fields: SmallVec<[(u32, &'a [u8]); 32]>,
    /// Indexed by tag: the position in `fields`, starting at 1, or 0 if the tag is absent.
    positions: [u8; INDEXED_TAG_COUNT],
    message_type: &'a str,
    syntax_error: Option<FieldError>,
    sending_time: OnceCell<Result<Timestamp, FieldError>>,
}

/// Returns the tag and value of `field`, which has no delimiter.
fn split_field(field: &[u8]) -> Option<(u32, &[u8])> {
    let index = memchr::memchr(b'=', field).filter(|&index| index > 0)?;
    Some((u32::parse_value(&field[..index]).ok()?, &field[index + 1..]))
}

/// Splits off the first field if its tag is below [`MIN_LENGTH_TAG`], in a third of the time that the
/// library's decoder takes.
#[inline(always)]
fn split_short_field(bytes: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (tens, units, rest) = match *bytes {
        [tens @ b'0'..=b'9', units @ b'0'..=b'9', b'=', ref rest @ ..] => (tens, units, rest),
        [units @ b'0'..=b'9', b'=', ref rest @ ..] => (b'0', units, rest),
        _ => return None,
    };
    let tag = u32::from(tens & 15) * 10 + u32::from(units & 15);
    let length = rest.iter().position(|&byte| byte == SOH).filter(|_| tag < MIN_LENGTH_TAG)?;
    Some((tag, &rest[..length], &rest[length + 1..]))
}

impl<'a> Message<'a> {
    /// `content` is `bytes` without the checksum.
    fn decode(bytes: &'a [u8], mut content: &'a [u8]) -> Self {
        let (fields, positions) = (SmallVec::new(), [0; _]);
        let mut message = Self {
            bytes,
            fields,
            positions,
            message_type: "",
            syntax_error: None,
            sending_time: OnceCell::new(),
        };
        while let Some((tag, value, rest)) = split_short_field(content) {
            message.push_field((tag, value));
            content = rest;
        }
        let mut decoder = Decoder::new(content);
        while let remainder @ [_, ..] = decoder.remaining() {
            let Ok(Some(field)) = decoder.next_field() else {
                message.decode_malformed_remainder(remainder);
                break;
            };
            message.push_field((field.tag, field.value));
        }
        match message.get_field(tag::MSG_TYPE) {
            Ok(message_type) => message.message_type = message_type,
            Err(error) => _ = message.syntax_error.get_or_insert(error),
        }
        message
    }

    #[inline(always)]
    fn push_field(&mut self, field: (u32, &'a [u8])) {
        self.fields.push(field);
        if let Some(position) = self.positions.get_mut(field.0 as usize) {
            let count = u8::try_from(self.fields.len()).ok();
            *position = count.filter(|_| *position == 0).unwrap_or(UNKNOWN_POSITION);
        }
    }

    /// Records why the first field of `remainder` is malformed, and finds the later fields that a
    /// `Reject` or `Logout` needs.
    #[cold]
    fn decode_malformed_remainder(&mut self, remainder: &'a [u8]) {
        let previous_tag = self.fields.last().map_or(tag::BEGIN_STRING, |field| field.0);
        let mut fields = remainder.split(|&byte| byte == SOH).map(split_field);
        // A new decoder has seen no length field, so it reads a data field as an ordinary one.
        let is_data = Decoder::new(remainder).next_field().is_ok();
        self.syntax_error = Some(match fields.next().flatten() {
            _ if is_data => {
                FieldError { tag: previous_tag, problem: FieldProblem::WrongDataLength }
            }
            Some((tag, _)) => FieldError { tag, problem: FieldProblem::Malformed },
            None => FieldError { tag: previous_tag, problem: FieldProblem::InvalidNextTag },
        });
        for tag in [tag::MSG_SEQ_NUM, tag::SENDER_COMP_ID] {
            if self.find_bytes(tag) == Ok(None)
                && let Some(field) = fields.clone().flatten().find(|field| field.0 == tag)
            {
                self.push_field(field);
            }
        }
    }

    /// Fails if the message cannot be split into fields, or has no `MsgType`.
    pub fn check_syntax(&self) -> Result<(), FieldError> {
        self.syntax_error.map_or(Ok(()), Err)
    }

    /// Returns the whole frame.
    pub fn get_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Returns `MsgType`, which is empty only if [`check_syntax`](Self::check_syntax) fails.
    pub fn get_type(&self) -> &'a str {
        self.message_type
    }

    /// Returns the tag and value of every field except the checksum.
    pub fn iterate_fields(&self) -> impl Iterator<Item = (u32, &'a [u8])> {
        self.fields.iter().copied()
    }

    #[inline]
    fn find_bytes(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldProblem> {
        match self.positions.get(tag as usize) {
            Some(0) => Ok(None),
            None | Some(&UNKNOWN_POSITION) => self.search_fields(tag),
            Some(&position) => match self.fields[usize::from(position - 1)].1 {
                [] => Err(FieldProblem::Empty),
                value => Ok(Some(value)),
            },
        }
    }

    #[inline(never)]
    fn search_fields(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldProblem> {
        let mut fields = self.iterate_fields().filter(|field| field.0 == tag);
        match (fields.next(), fields.next()) {
            (_, Some(_)) => Err(FieldProblem::Repeated),
            (Some((_, [])), _) => Err(FieldProblem::Empty),
            (field, _) => Ok(field.map(|(_, value)| value)),
        }
    }

    /// Reads an optional field.
    #[inline]
    pub fn find_field<T: ParseValue<'a>>(&self, tag: u32) -> Result<Option<T>, FieldError> {
        let value = self.find_bytes(tag).and_then(|bytes| bytes.map(T::parse_value).transpose());
        value.map_err(|problem| FieldError { tag, problem })
    }

    /// Reads a required field.
    #[inline]
    pub fn get_field<T: ParseValue<'a>>(&self, tag: u32) -> Result<T, FieldError> {
        self.find_field(tag)?.ok_or(FieldError { tag, problem: FieldProblem::Missing })
    }

    /// Reads `SendingTime`, which both the link and the application need.
    pub(crate) fn get_sending_time(&self) -> Result<Timestamp, FieldError> {
        *self.sending_time.get_or_init(|| self.get_field(tag::SENDING_TIME))
    }

    /// Returns whether the field is `expected`, which is cheaper than reading it as text.
    #[inline]
    pub(crate) fn has_value(&self, tag: u32, expected: &str) -> bool {
        self.find_bytes(tag) == Ok(Some(expected.as_bytes()))
    }

    /// Reads a Boolean field that is `N` by default.
    pub fn get_flag(&self, tag: u32) -> Result<bool, FieldError> {
        Ok(self.find_field(tag)?.unwrap_or(false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_same_fields_by_position_as_by_search() {
        for filler_count in [0, 250, 251, 300] {
            let filler = "448=A|".repeat(filler_count);
            let content = format!("35=D|1=|54=1|{filler}11=B|54=2|95=4|96=|5=1|38=7|");
            let content = content.replace('|', "\x01");

            let message = Message::decode(b"", content.as_bytes());

            assert_eq!((message.get_field(11), message.find_bytes(5)), (Ok("B"), Ok(None)));
            assert_eq!(message.find_bytes(54), Err(FieldProblem::Repeated));
            assert!((0..500).all(|tag| message.find_bytes(tag) == message.search_fields(tag)));
        }
    }
}
