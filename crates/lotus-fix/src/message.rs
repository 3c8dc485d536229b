//! Finds messages in a byte stream and reads their fields.

use crate::scanner::scan_fields;
use crate::{ParseValue, tag};
use ironfix_tagvalue::checksum::parse_checksum;
use ironfix_tagvalue::{Decoder, SOH};
use lotus_types::Timestamp;
use smallvec::SmallVec;
use std::cell::OnceCell;
use std::ops::Range;

/// The highest accepted `BodyLength`.
pub const MAX_BODY_LENGTH: usize = 8192;
const FRAME_START: &[u8; 5] = b"8=FIX";
/// Bounds `BeginString` and `BodyLength` together, with room for leading zeros.
const MAX_PREFIX_LENGTH: usize = 32;
/// `10=nnn` and its delimiter.
const TRAILER_LENGTH: usize = 7;
/// How much of a message above [`MAX_BODY_LENGTH`] is searched for its `MsgSeqNum`.
const MAX_HEADER_LENGTH: usize = 512;
/// The slots of a message's index. No two tags of a plain order or of its report share one.
const INDEX_LENGTH: usize = 256;
/// Marks a slot that has several fields, or whose position does not fit.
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
    if bytes.first_chunk() != Some(FRAME_START)
        && !FRAME_START.starts_with(&bytes[..bytes.len().min(FRAME_START.len())])
    {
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
            Frame::Message(Message::decode(frame, trailer_start))
        }
        true => classify_misplaced_type(Message::decode(frame, trailer_start)),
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
    Some(Message { syntax_error: Some(error), ..Message::decode(header, header.len()) })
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
    fields: SmallVec<[Field; 32]>,
    /// Indexed by tag, modulo its length: the position in `fields`, starting at 1, or 0 for none.
    positions: [u8; INDEX_LENGTH],
    message_type: &'a str,
    syntax_error: Option<FieldError>,
    sending_time: OnceCell<Result<Timestamp, FieldError>>,
}

/// A tag, and the offsets of its value in the frame.
#[derive(Clone, Copy, Debug)]
struct Field {
    tag: u32,
    start: u16,
    end: u16,
}

const _: () = assert!(MAX_PREFIX_LENGTH + MAX_BODY_LENGTH <= u16::MAX as usize);

/// Returns the tag and value of `field`, which has no delimiter.
fn split_field(field: &[u8]) -> Option<(u32, &[u8])> {
    let index = memchr::memchr(b'=', field).filter(|&index| index > 0)?;
    Some((u32::parse_value(&field[..index]).ok()?, &field[index + 1..]))
}

impl<'a> Message<'a> {
    /// `content_length` is that of `bytes` without the checksum.
    fn decode(bytes: &'a [u8], content_length: usize) -> Self {
        let (fields, positions) = (SmallVec::new(), [0; _]);
        let mut message = Self {
            bytes,
            fields,
            positions,
            message_type: "",
            syntax_error: None,
            sending_time: OnceCell::new(),
        };
        let content = &bytes[..content_length];
        let length = scan_fields(
            content,
            #[inline(always)]
            |tag, value| message.push_field(tag, value),
        );
        if length < content_length {
            message.decode_remainder(length..content_length);
        }
        match message.get_field(tag::MSG_TYPE) {
            Ok(message_type) => message.message_type = message_type,
            Err(error) => _ = message.syntax_error.get_or_insert(error),
        }
        message
    }

    #[inline(always)]
    fn push_field(&mut self, tag: u32, value: Range<usize>) {
        self.fields.push(Field { tag, start: value.start as u16, end: value.end as u16 });
        let position = &mut self.positions[tag as usize % INDEX_LENGTH];
        let count = u8::try_from(self.fields.len()).ok();
        *position = count.filter(|_| *position == 0).unwrap_or(UNKNOWN_POSITION);
    }

    /// Adds the fields in `range`, which may have data fields.
    #[inline(never)]
    fn decode_remainder(&mut self, range: Range<usize>) {
        let mut decoder = Decoder::new(&self.bytes[range.clone()]);
        while let length @ 1.. = decoder.remaining().len() {
            let Ok(Some(field)) = decoder.next_field() else {
                return self.decode_malformed_remainder(range.end - length..range.end);
            };
            let end = range.end - decoder.remaining().len() - 1;
            self.push_field(field.tag, end - field.value.len()..end);
        }
    }

    /// Records why the first field in `range` is malformed, and finds the later fields that a
    /// `Reject` or `Logout` needs.
    #[cold]
    fn decode_malformed_remainder(&mut self, range: Range<usize>) {
        let remainder = &self.bytes[range.clone()];
        let previous_tag = self.fields.last().map_or(tag::BEGIN_STRING, |field| field.tag);
        let mut fields = remainder.split(|&byte| byte == SOH).scan(range.start, |start, field| {
            let end = *start + field.len();
            *start = end + 1;
            Some(split_field(field).map(|(tag, value)| (tag, end - value.len()..end)))
        });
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
                && let Some((_, value)) = fields.clone().flatten().find(|field| field.0 == tag)
            {
                self.push_field(tag, value);
            }
        }
    }

    /// Fails if a field has no value.
    pub(crate) fn check_values(&self) -> Result<(), FieldError> {
        let field = self.fields.iter().find(|field| field.start == field.end);
        field.map_or(Ok(()), |field| {
            Err(FieldError { tag: field.tag, problem: FieldProblem::Empty })
        })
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
        self.iterate_selected_fields(|_| true)
    }

    /// Returns those of these fields whose tag `is_selected`.
    #[inline]
    pub(crate) fn iterate_selected_fields(
        &self,
        is_selected: impl Fn(u32) -> bool,
    ) -> impl Iterator<Item = (u32, &'a [u8])> {
        let fields = self.fields.iter().filter(move |field| is_selected(field.tag));
        fields.map(|&field| (field.tag, self.get_value(field)))
    }

    #[inline(always)]
    fn get_value(&self, field: Field) -> &'a [u8] {
        &self.bytes[field.start.into()..field.end.into()]
    }

    #[inline(always)]
    fn find_bytes(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldProblem> {
        match self.positions[tag as usize % INDEX_LENGTH] {
            0 => Ok(None),
            position => self.read_position(tag, position),
        }
    }

    #[inline]
    fn read_position(&self, tag: u32, position: u8) -> Result<Option<&'a [u8]>, FieldProblem> {
        match self.fields.get(usize::from(position - 1)).filter(|_| position != UNKNOWN_POSITION) {
            None => self.search_fields(tag),
            Some(field) if field.tag != tag => Ok(None),
            Some(field) if field.start == field.end => Err(FieldProblem::Empty),
            Some(&field) => Ok(Some(self.get_value(field))),
        }
    }

    #[inline(never)]
    fn search_fields(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldProblem> {
        let mut fields = self.iterate_selected_fields(|other| other == tag);
        match (fields.next(), fields.next()) {
            (_, Some(_)) => Err(FieldProblem::Repeated),
            (Some((_, [])), _) => Err(FieldProblem::Empty),
            (field, _) => Ok(field.map(|(_, value)| value)),
        }
    }

    /// Reads an optional field.
    #[inline(always)]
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
    #[inline(always)]
    pub(crate) fn has_value(&self, tag: u32, expected: &str) -> bool {
        self.find_bytes(tag) == Ok(Some(expected.as_bytes()))
    }

    /// Reads a Boolean field that is `N` by default.
    #[inline]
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
            let content = format!("35=D|1=|54=1|{filler}11=B|54=2|95=4|96=|5=1|38=7|294=8|300=9|");
            let content = content.replace('|', "\x01");

            let message = Message::decode(content.as_bytes(), content.len());

            assert_eq!((message.get_field(11), message.find_bytes(5)), (Ok("B"), Ok(None)));
            assert_eq!(message.find_bytes(54), Err(FieldProblem::Repeated));
            assert!((0..600).all(|tag| message.find_bytes(tag) == message.search_fields(tag)));
        }
    }
}
