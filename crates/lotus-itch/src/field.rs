//! Big-endian integers and space-padded ASCII text.

use crate::DecodeError;
use lotus_types::{Side, Symbol};

pub(crate) trait Field: Sized {
    fn write(&self, output: &mut Vec<u8>);

    /// Removes the value from the start of `input`.
    fn read(input: &mut &[u8]) -> Result<Self, DecodeError>;
}

impl<const N: usize> Field for [u8; N] {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let bytes;
        (bytes, *input) = input.split_first_chunk().ok_or(DecodeError::InvalidLength)?;
        Ok(*bytes)
    }
}

macro_rules! implement_integer_fields {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            fn write(&self, output: &mut Vec<u8>) {
                self.to_be_bytes().write(output);
            }

            fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
                Field::read(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

implement_integer_fields!(u8, u16, u32, u64);

/// A one-byte code.
impl Field for char {
    fn write(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        u8::read(input).map(Self::from)
    }
}

impl Field for Side {
    fn write(&self, output: &mut Vec<u8>) {
        output.push(if *self == Self::Buy { b'B' } else { b'S' });
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        match u8::read(input)? {
            b'B' => Ok(Self::Buy),
            b'S' => Ok(Self::Sell),
            _ => Err(DecodeError::InvalidField("side")),
        }
    }
}

impl Field for Symbol {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.map(|byte| if byte == 0 { b' ' } else { byte }).write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        Ok(Self(<[u8; 8]>::read(input)?.map(|byte| if byte == b' ' { 0 } else { byte })))
    }
}

/// A sequence number as 20 ASCII characters. Clients pad it on either side, and blank means 0.
pub(crate) struct DecimalSequence(pub u64);

impl Field for DecimalSequence {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(format!("{:>20}", self.0).as_bytes());
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let sequence = parse_digits(<[u8; 20]>::read(input)?.trim_ascii());
        sequence.map(Self).ok_or(DecodeError::InvalidField("sequence number"))
    }
}

/// Parses unsigned decimal digits. Empty input is 0.
pub(crate) fn parse_digits(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0_u64, |value, &byte| {
        value.checked_mul(10)?.checked_add(char::from(byte).to_digit(10)?.into())
    })
}

/// Left-justifies `text`, which has at most `N` bytes, and converts it to upper case.
pub(crate) fn normalize_text<const N: usize>(text: &[u8]) -> [u8; N] {
    let text = text.trim_ascii();
    std::array::from_fn(|index| text.get(index).map_or(b' ', u8::to_ascii_uppercase))
}

/// Returns `value` if no input remains.
pub(crate) fn check_end<T>(value: T, remaining: &[u8]) -> Result<T, DecodeError> {
    remaining.is_empty().then_some(value).ok_or(DecodeError::InvalidLength)
}

/// Appends a two-byte length and then what `write` appends, which is at most 65,535 bytes. This is
/// the framing of ITCH files, MoldUDP64 message blocks and SoupBinTCP packets.
#[inline]
pub fn append_block(output: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend_from_slice(&[0; 2]);
    write(output);
    let length = u16::try_from(output.len() - start - 2).expect("a block exceeds 65,535 bytes");
    output[start..start + 2].copy_from_slice(&length.to_be_bytes());
}

/// Removes one block from the start of `input`, if it is complete, and returns its content.
pub(crate) fn take_block<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, remaining) = input.split_first_chunk()?;
    let content;
    (content, *input) = remaining.split_at_checked(u16::from_be_bytes(*length).into())?;
    Some(content)
}
