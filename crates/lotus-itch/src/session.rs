//! The venue's session names, which both transports share.

use crate::DecodeError;
use crate::field::{Field, parse_digits};
use lotus_types::{GenerationId, PartitionId};
use std::fmt;

/// `A0000` in base 36. Days from this one on are written in that base, and so start with a letter.
const MIN_BASE_36_DAY: u32 = 10 * 36_u32.pow(4);

/// Returns the day of the first session of the generation `id`, from `A0000` to `YZZZZ`, unless the
/// generation has no id.
pub fn select_first_day(id: GenerationId) -> Option<u32> {
    (id != GenerationId::NONE).then(|| MIN_BASE_36_DAY + (id.0 % (25 * 36_u64.pow(4))) as u32)
}

/// Parses the day of a session name: up to five digits, or five characters in base 36.
pub fn parse_day(text: &[u8]) -> Option<u32> {
    match text {
        [first, _, _, _, _] if first.is_ascii_alphabetic() => {
            u32::from_str_radix(str::from_utf8(text).ok()?, 36).ok()
        }
        _ if text.len() <= 5 => Some(parse_digits(text)? as u32),
        _ => None,
    }
}

/// What the messages of a session are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Content {
    /// ITCH 5.0. Each trading day is one session.
    Itch = b'I',
    /// Frames of the native feed. Its session has `day` 1 until a recovery, and never ends.
    Native = b'F',
    /// A GLIMPSE snapshot of the ITCH session with the same partition and day.
    Glimpse = b'G',
}

/// The content's letter, four digits of the partition and five of the day, such as `I001200003`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionName {
    /// What the messages are.
    pub content: Content,
    /// The channel.
    pub partition: PartitionId,
    /// Counts the channel's sessions from 1, or from [`select_first_day`] after a recovery.
    /// In a login, 0 or no digits mean the current one.
    pub day: u32,
}

impl SessionName {
    /// Returns the name that asks for the current session of a channel.
    pub fn for_current_day(content: Content, partition: PartitionId) -> Self {
        Self { content, partition, day: 0 }
    }

    /// Parses a name in either letter case, with padding on either side.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (letter, digits) = text.trim_ascii().split_first()?;
        let content = [Content::Itch, Content::Native, Content::Glimpse]
            .into_iter()
            .find(|&content| content as u8 == letter.to_ascii_uppercase())?;
        let (partition, day) =
            digits.split_at_checked(4).filter(|(_, day)| matches!(day.len(), 0 | 5))?;
        let partition = PartitionId(parse_digits(partition)? as u16);
        Some(Self { content, partition, day: parse_day(day)? })
    }

    /// Returns the name as it appears on the wire.
    pub fn to_bytes(self) -> [u8; 10] {
        let mut bytes = [self.content as u8; 10];
        let day_radix = if self.day < MIN_BASE_36_DAY { 10 } else { 36 };
        for (range, mut value, radix) in
            [(1..5, self.partition.0.into(), 10), (5..10, self.day, day_radix)]
        {
            for byte in bytes[range].iter_mut().rev() {
                *byte = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"[(value % radix) as usize];
                value /= radix;
            }
        }
        bytes
    }
}

impl fmt::Display for SessionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_bytes().escape_ascii().fmt(formatter)
    }
}

impl Field for SessionName {
    fn write(&self, output: &mut Vec<u8>) {
        self.to_bytes().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        Self::parse(&<[u8; 10]>::read(input)?).ok_or(DecodeError::InvalidField("session name"))
    }
}

/// The text of the SoupBinTCP debug packet with which a client asks for the nodes' addresses, and the
/// first word of the debug packets that list them, separated by spaces.
pub const ADDRESSES_TEXT: &str = "addresses";

/// The text of the SoupBinTCP debug packet that precedes the refusal of a position at or after a fork.
pub const HISTORY_CHANGED_TEXT: &str =
    "history changed: a restore or a forced recovery has truncated this session";

/// The text of the SoupBinTCP debug packet that ends a connection whose next message was removed.
pub const EXPIRED_TEXT: &str = "expired: this replica no longer retains the requested messages";
