//! The text form of field values. Nothing here allocates or rounds a price.

use crate::{FieldProblem, MILLISECOND, SECOND};
use arrayvec::ArrayString;
use chrono::{DateTime, Datelike, NaiveDate, Timelike};
use lotus_types::{
    AveragePrice, BusinessDate, Capacity, PartitionId, Price, Quantity, ShortSale, Side, Symbol,
    TimeInForce, Timestamp,
};

/// What a value is appended to, usually the message itself.
pub type ValueBuffer = Vec<u8>;

/// A type that can be read from a field.
pub trait ParseValue<'a>: Sized {
    /// Parses a value that is not empty.
    fn parse_value(bytes: &'a [u8]) -> Result<Self, FieldProblem>;
}

/// A type that can be written to a field.
pub trait FormatValue {
    /// Appends the text to `buffer`.
    fn format_value(&self, buffer: &mut ValueBuffer);
}

/// The numbers below this have at most eight digits, which fit into a word.
const WORD_LIMIT: u64 = 100_000_000;
const ASCII_ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

/// Returns the eight digits of `number`, which is below [`WORD_LIMIT`], with the first in the lowest
/// byte. Each step divides all lanes of the word at once, by a multiplication with the reciprocal.
#[inline(always)]
fn split_digits(number: u64) -> u64 {
    let split_lanes = |lanes: u64, quotients: u64, divisor, bit_count: u32| {
        quotients | lanes.wrapping_sub(quotients.wrapping_mul(divisor)) << bit_count
    };
    let halves = split_lanes(number, number / 10_000, 10_000, 32);
    let pairs = split_lanes(halves, halves.wrapping_mul(5243) >> 19 & 0x7f_0000_007f, 100, 16);
    split_lanes(pairs, pairs.wrapping_mul(103) >> 10 & 0x000f_000f_000f_000f, 10, 8)
}

/// Appends the first `length` of `bytes`. A copy of a constant length needs no call and no branch.
#[inline(always)]
fn append_prefix(buffer: &mut ValueBuffer, bytes: [u8; 8], length: usize) {
    let end = buffer.len().wrapping_add(length);
    buffer.extend_from_slice(&bytes);
    buffer.truncate(end);
}

/// Appends the last `width` digits of `number`, with leading zeros. `width` is 1 to 8.
#[inline(always)]
pub(crate) fn append_digits(buffer: &mut ValueBuffer, number: u64, width: usize) {
    let digits = split_digits(number % WORD_LIMIT) >> (64 - 8 * width);
    append_prefix(buffer, (digits | ASCII_ZEROS).to_le_bytes(), width);
}

fn append_number(buffer: &mut ValueBuffer, number: u64) {
    if number >= WORD_LIMIT {
        append_number(buffer, number / WORD_LIMIT);
        return append_digits(buffer, number, 8);
    }
    let digits = split_digits(number);
    let zero_count = (digits | 1 << 56).trailing_zeros() / 8;
    let text = (digits | ASCII_ZEROS) >> (8 * zero_count);
    append_prefix(buffer, text.to_le_bytes(), 8 - zero_count as usize);
}

impl ParseValue<'_> for u64 {
    #[inline]
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let get_digit = |byte: u8| match byte.wrapping_sub(b'0') {
            digit @ ..10 => Ok(Self::from(digit)),
            _ => Err(FieldProblem::Malformed),
        };
        // No number of this many digits overflows.
        let (head, tail) = bytes.split_at(bytes.len().min(Self::MAX.ilog10() as usize));
        let number = head.iter().try_fold(0_u64, |number, &byte| {
            Ok(number.wrapping_mul(10).wrapping_add(get_digit(byte)?))
        })?;
        tail.iter().try_fold(number, |number, &byte| {
            let digit = get_digit(byte)?;
            number
                .checked_mul(10)
                .and_then(|it| it.checked_add(digit))
                .ok_or(FieldProblem::OutOfRange)
        })
    }
}

impl FormatValue for u64 {
    #[inline]
    fn format_value(&self, buffer: &mut ValueBuffer) {
        match *self {
            digit @ ..10 => buffer.push(b'0' + digit as u8),
            number => append_number(buffer, number),
        }
    }
}

/// At most 2^31 - 1, like the integers of common FIX engines, so that adding 1 cannot overflow.
impl ParseValue<'_> for u32 {
    #[inline]
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let number = i32::try_from(u64::parse_value(bytes)?);
        number.map(i32::unsigned_abs).map_err(|_| FieldProblem::OutOfRange)
    }
}

impl FormatValue for u32 {
    #[inline]
    fn format_value(&self, buffer: &mut ValueBuffer) {
        u64::from(*self).format_value(buffer);
    }
}

const PRINTABLE_CHARACTERS: &str = r##" !"#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[\]^_`abcdefghijklmnopqrstuvwxyz{|}~"##;

/// Printable ASCII only.
impl<'a> ParseValue<'a> for &'a str {
    #[inline]
    fn parse_value(bytes: &'a [u8]) -> Result<Self, FieldProblem> {
        let text = match *bytes {
            // Most codes are one character, which needs no validation as UTF-8.
            [byte] => {
                let index = usize::from(byte.wrapping_sub(b' '));
                PRINTABLE_CHARACTERS.get(index..index + 1)
            }
            _ => parse_long_text(bytes),
        };
        text.ok_or(FieldProblem::Malformed)
    }
}

fn parse_long_text(bytes: &[u8]) -> Option<&str> {
    let is_printable = bytes.iter().all(|byte| (b' '..=b'~').contains(byte));
    str::from_utf8(bytes).ok().filter(|_| is_printable)
}

impl<const CAPACITY: usize> ParseValue<'_> for ArrayString<CAPACITY> {
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        Self::from(ParseValue::parse_value(bytes)?).map_err(|_| FieldProblem::TooLong(CAPACITY))
    }
}

impl ParseValue<'_> for Symbol {
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        Symbol::parse_untrusted(<&str>::parse_value(bytes)?).map_err(|_| FieldProblem::OutOfRange)
    }
}

impl FormatValue for Symbol {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        match self.has_long_name() {
            true => buffer.extend(self.get_text().bytes()),
            false => {
                let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(self.0.len());
                append_prefix(buffer, self.0, length);
            }
        }
    }
}

/// Two values joined by a hyphen.
impl<A: FormatValue, B: FormatValue> FormatValue for (A, B) {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        self.0.format_value(buffer);
        buffer.push(b'-');
        self.1.format_value(buffer);
    }
}

fn split_at_byte(bytes: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let index = bytes.iter().position(|&byte| byte == separator)?;
    Some((&bytes[..index], &bytes[index + 1..]))
}

/// Names one report of a session, as `partition-number`. Every gateway gives it the same name.
/// Parsing ignores the session and generation that follow it in an `ExecID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportId {
    /// The partition of the report.
    pub partition: PartitionId,
    /// Its position among the session's reports from that partition.
    pub number: u64,
}

impl ParseValue<'_> for ReportId {
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let (partition, number) = split_at_byte(bytes, b'-').ok_or(FieldProblem::Malformed)?;
        let number = split_at_byte(number, b'-').map_or(number, |(number, _session)| number);
        let partition =
            u64::parse_value(partition)?.try_into().or(Err(FieldProblem::OutOfRange))?;
        Ok(Self { partition: PartitionId(partition), number: u64::parse_value(number)? })
    }
}

impl FormatValue for ReportId {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        (u32::from(self.partition.0), self.number).format_value(buffer);
    }
}

/// Inlined, so that `scale` is a constant.
#[inline(always)]
fn parse_fixed_point(bytes: &[u8], scale: u64) -> Result<u64, FieldProblem> {
    let (whole, fraction) = split_at_byte(bytes, b'.').unwrap_or((bytes, b""));
    let digit_count = scale.ilog10() as usize;
    let (fraction, excess) = fraction.split_at(fraction.len().min(digit_count));
    if bytes.starts_with(b"-") {
        return Err(FieldProblem::OutOfRange);
    } else if bytes == b"." || !excess.iter().all(u8::is_ascii_digit) {
        return Err(FieldProblem::Malformed);
    } else if excess.iter().any(|&digit| digit != b'0') {
        return Err(FieldProblem::TooPrecise(digit_count));
    }
    let units = u64::parse_value(fraction)? * 10_u64.pow((digit_count - fraction.len()) as u32);
    let whole_units = u64::parse_value(whole)?.checked_mul(scale);
    whole_units.and_then(|whole| whole.checked_add(units)).ok_or(FieldProblem::OutOfRange)
}

macro_rules! define_fixed_point {
    ($($name:ident: $scale:expr;)*) => {$(
        impl ParseValue<'_> for $name {
            fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
                parse_fixed_point(bytes, $scale).map(Self)
            }
        }

        impl FormatValue for $name {
            fn format_value(&self, buffer: &mut ValueBuffer) {
                let scale: u64 = $scale;
                (self.0 / scale).format_value(buffer);
                if !self.0.is_multiple_of(scale) {
                    buffer.push(b'.');
                    append_digits(buffer, self.0, scale.ilog10() as usize);
                    while buffer.last() == Some(&b'0') {
                        buffer.pop();
                    }
                }
            }
        }
    )*};
}

define_fixed_point! {
    Quantity: 1;
    Price: Price::SCALE;
    AveragePrice: AveragePrice::SCALE;
}

macro_rules! define_codes {
    ($($name:ty { $($code:literal => [$($variant:tt)*],)* })*) => {$(
        impl ParseValue<'_> for $name {
            #[inline]
            fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
                match bytes {
                    $([$code] => Ok($($variant)*),)*
                    _ => Err(FieldProblem::OutOfRange),
                }
            }
        }

        impl FormatValue for $name {
            #[inline]
            fn format_value(&self, buffer: &mut ValueBuffer) {
                buffer.push(match self { $($($variant)* => $code,)* });
            }
        }
    )*};
}

define_codes! {
    bool { b'N' => [false], b'Y' => [true], }
    Side { b'1' => [Self::Buy], b'2' => [Self::Sell], }
    ShortSale { b'5' => [Self::Short], b'6' => [Self::Exempt], }
    Capacity {
        b'A' => [Self::Agency],
        b'G' => [Self::Proprietary],
        b'I' => [Self::Individual],
        b'P' => [Self::Principal],
        b'R' => [Self::RisklessPrincipal],
        b'W' => [Self::AgentForOtherMember],
    }
    TimeInForce {
        b'0' => [Self::Day],
        b'1' => [Self::GoodTillCancel],
        b'2' => [Self::AtTheOpen],
        b'3' => [Self::ImmediateOrCancel],
        b'4' => [Self::FillOrKill],
        b'6' => [Self::GoodTillDate],
        b'7' => [Self::AtTheClose],
    }
}

/// `YYYYMMDD`.
impl ParseValue<'_> for BusinessDate {
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let digits = u32::parse_value(bytes).ok().filter(|_| bytes.len() == 8);
        let digits = digits.ok_or(FieldProblem::Malformed)?;
        Self::from_parts((digits / 10_000) as i32, digits / 100 % 100, digits % 100)
            .map_err(|_| FieldProblem::OutOfRange)
    }
}

impl FormatValue for BusinessDate {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        append_digits(buffer, self.to_digits().into(), 8);
    }
}

/// `YYYYMMDD-HH:MM:SS` in UTC, with up to nine decimal places.
impl ParseValue<'_> for Timestamp {
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let parse_timestamp = || {
            let (text, fraction) = bytes.split_first_chunk::<17>()?;
            let digits = text.map(|byte| byte.wrapping_sub(b'0'));
            let get_pair = |index: usize| {
                let (tens, units) = (u32::from(digits[index]), u32::from(digits[index + 1]));
                (tens.max(units) < 10).then_some(tens * 10 + units)
            };
            let nanoseconds = match ([text[8], text[11], text[14]], fraction) {
                ([b'-', b':', b':'], [b'.', milliseconds @ ..]) if milliseconds.len() == 3 => {
                    u64::parse_value(milliseconds).ok()? * MILLISECOND
                }
                ([b'-', b':', b':'], [] | [b'.', ..]) => {
                    parse_fixed_point(fraction, SECOND).ok()?
                }
                _ => return None,
            };
            let year = get_pair(0)? * 100 + get_pair(2)?;
            let date = NaiveDate::from_ymd_opt(year as i32, get_pair(4)?, get_pair(6)?)?;
            let minute = date.and_hms_opt(get_pair(9)?, get_pair(12)?, 0)?.and_utc();
            // FIX allows the leap second 60.
            let second = u64::from(get_pair(15).filter(|&second| second <= 60)?);
            Some(u64::try_from(minute.timestamp_nanos_opt()?).ok()? + second * SECOND + nanoseconds)
        };
        parse_timestamp().map(Self).ok_or(FieldProblem::Malformed)
    }
}

/// In milliseconds, the highest resolution of FIX 4.4.
impl FormatValue for Timestamp {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        let time = DateTime::from_timestamp_nanos(self.0.min(i64::MAX as u64) as i64).naive_utc();
        let date = time.year() as u32 * 10_000 + time.month() * 100 + time.day();
        append_digits(buffer, date.into(), 8);
        for (separator, part) in [(b'-', time.hour()), (b':', time.minute()), (b':', time.second())]
        {
            buffer.push(separator);
            append_digits(buffer, part.into(), 2);
        }
        buffer.push(b'.');
        append_digits(buffer, self.0 / MILLISECOND, 3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_text(value: impl FormatValue) -> String {
        let mut buffer = ValueBuffer::new();
        value.format_value(&mut buffer);
        String::from_utf8(buffer.to_vec()).unwrap()
    }

    #[test]
    fn converts_integers_and_characters_like_the_standard_library() {
        let limits = (0..20).flat_map(|exponent| [0, 1].map(|it| 10_u64.pow(exponent) - it));
        let halves = (0..10_000).flat_map(|half| [half, half * 10_001, half * 999_999_937]);
        for number in limits.chain(halves).chain([u64::MAX]) {
            assert_eq!(format_text(number), number.to_string());
            assert_eq!(u64::parse_value(format!("00{number}").as_bytes()), Ok(number));
        }
        assert_eq!(u64::parse_value(b"18446744073709551616"), Err(FieldProblem::OutOfRange));
        for byte in 0..=u8::MAX {
            assert_eq!(<&str>::parse_value(&[byte]).ok(), parse_long_text(&[byte]));
            assert_eq!(u64::parse_value(&[byte]).is_ok(), byte.is_ascii_digit());
        }
    }

    #[test]
    fn converts_prices_exactly() {
        for (text, units, formatted) in [
            ("101.25", 1_012_500, "101.25"),
            (".0001", 1, "0.0001"),
            ("070.", 700_000, "70"),
            ("0.010000000", 100, "0.01"),
        ] {
            assert_eq!(Price::parse_value(text.as_bytes()), Ok(Price(units)));
            assert_eq!(format_text(Price(units)), formatted);
        }
        assert_eq!(Quantity::parse_value(b"100.00"), Ok(Quantity(100)));
        assert_eq!(format_text(AveragePrice(u64::MAX)), "184467440737.09551615");
    }

    #[test]
    fn names_the_problem_of_an_invalid_price() {
        for (text, expected) in [
            (".", FieldProblem::Malformed),
            ("1e3", FieldProblem::Malformed),
            ("1.2.3", FieldProblem::Malformed),
            ("-1", FieldProblem::OutOfRange),
            ("18446744073709551615", FieldProblem::OutOfRange),
            ("1.00001", FieldProblem::TooPrecise(4)),
        ] {
            assert_eq!(Price::parse_value(text.as_bytes()), Err(expected), "{text}");
        }
    }

    #[test]
    fn converts_timestamps() {
        let parse = |text: &str| Timestamp::parse_value(text.as_bytes()).map(|time| time.0).ok();

        assert_eq!(parse("20270115-08:00:00"), Some(1_800_000_000 * SECOND));
        assert_eq!(parse("20270115-08:00:01.000002"), Some(1_800_000_001_000_002_000));
        assert_eq!(format_text(Timestamp(1_800_000_061_050_999_999)), "20270115-08:01:01.050");
        for text in ["20270229-08:00:00", "20270115 08:00:00", "20270115-08:00:001", "20270115"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
