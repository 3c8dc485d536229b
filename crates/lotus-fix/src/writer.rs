//! Builds messages at the end of their destination.

use crate::message::compute_checksum;
use crate::value::append_digits;
use crate::{FormatValue, MILLISECOND, SECOND, tag};
use arrayvec::ArrayString;
use ironfix_tagvalue::SOH;
use lotus_types::Timestamp;
use std::fmt::{Display, Write};

const MAX_TEXT_LENGTH: usize = 512;
/// Most bodies have a `BodyLength` of three digits, so they need not be moved.
const PREFIX: &[u8; 16] = b"8=FIX.4.4\x019=000\x01";
const LENGTH_RANGE: std::ops::Range<usize> = 12..15;
const CHECKSUM_TAG: u32 = 10;

/// Inlined, so that a constant tag is one store.
#[inline(always)]
fn append_tag(bytes: &mut Vec<u8>, tag: u32) {
    let get_digit = |divisor: u32| b'0' + (tag / divisor % 10) as u8;
    match tag {
        10..100 => bytes.extend_from_slice(&[get_digit(10), get_digit(1), b'=']),
        100..1000 => bytes.extend_from_slice(&[get_digit(100), get_digit(10), get_digit(1), b'=']),
        _ => {
            tag.format_value(bytes);
            bytes.push(b'=');
        }
    }
}

#[inline(always)]
fn append_field(bytes: &mut Vec<u8>, tag: u32, value: &[u8]) {
    append_tag(bytes, tag);
    bytes.extend_from_slice(value);
    bytes.push(SOH);
}

fn format_three_digits(number: usize) -> [u8; 3] {
    [number / 100, number / 10, number].map(|digit| b'0' + (digit % 10) as u8)
}

/// The message that is being built.
#[derive(Debug, Default)]
pub struct Writer {
    /// The destination, while a message is appended to it.
    bytes: Vec<u8>,
    /// The last second that was formatted, and its text up to the milliseconds.
    cached_time: Option<(u64, [u8; 18])>,
}

impl Writer {
    /// Returns a message whose body is sent later, under a new header.
    pub(crate) fn create_frame(
        message_type: &str,
        write_body: impl FnOnce(&mut Self),
    ) -> Box<[u8]> {
        let (mut writer, mut frame) = (Self::default(), Vec::new());
        let start = writer.start_message(&mut frame, message_type);
        write_body(writer.put_time(tag::SENDING_TIME, Timestamp(0)));
        writer.finish_message(&mut frame, start);
        frame.into()
    }

    /// Takes `destination` until [`Self::finish_message`], and returns where the message starts in it.
    pub(crate) fn start_message(&mut self, destination: &mut Vec<u8>, message_type: &str) -> usize {
        self.bytes = std::mem::take(destination);
        let start = self.bytes.len();
        self.bytes.extend_from_slice(PREFIX);
        self.put_text(tag::MSG_TYPE, message_type);
        start
    }

    /// Adds the length and checksum to the message at `start`, and restores `destination`.
    pub(crate) fn finish_message(&mut self, destination: &mut Vec<u8>, start: usize) {
        let length_range = start + LENGTH_RANGE.start..start + LENGTH_RANGE.end;
        match self.bytes.len() - start - PREFIX.len() {
            length @ 100..1000 => {
                self.bytes[length_range].copy_from_slice(&format_three_digits(length))
            }
            length => _ = self.bytes.splice(length_range, length.to_string().bytes()),
        }
        let checksum = compute_checksum(&self.bytes[start..]);
        append_field(&mut self.bytes, CHECKSUM_TAG, &format_three_digits(checksum.into()));
        *destination = std::mem::take(&mut self.bytes);
    }

    /// Appends a field.
    #[inline(always)]
    pub fn put_value(&mut self, tag: u32, value: impl FormatValue) -> &mut Self {
        append_tag(&mut self.bytes, tag);
        value.format_value(&mut self.bytes);
        self.bytes.push(SOH);
        self
    }

    /// Appends a field, unless `value` is `None`.
    #[inline(always)]
    pub fn put_optional(&mut self, tag: u32, value: Option<impl FormatValue>) -> &mut Self {
        if let Some(value) = value {
            self.put_value(tag, value);
        }
        self
    }

    /// Appends a field. `text` must not be empty or contain the delimiter.
    #[inline(always)]
    pub fn put_text(&mut self, tag: u32, text: impl AsRef<[u8]>) -> &mut Self {
        let text = text.as_ref();
        let is_valid = !text.is_empty() && text.iter().all(|&byte| byte != SOH);
        assert!(is_valid, "the value of tag {tag} is empty or contains the delimiter");
        match *text {
            [byte] => append_field(&mut self.bytes, tag, &[byte]),
            _ => append_field(&mut self.bytes, tag, text),
        }
        self
    }

    /// Appends `Text`, which is cut short if it is too long.
    pub(crate) fn put_explanation(&mut self, explanation: impl Display) -> &mut Self {
        let mut text = ArrayString::<MAX_TEXT_LENGTH>::new();
        let _ = write!(text, "{explanation}");
        if text.is_empty() { self } else { self.put_text(tag::TEXT, text.as_str()) }
    }

    /// Appends a timestamp field.
    #[inline(always)]
    pub fn put_time(&mut self, tag: u32, time: Timestamp) -> &mut Self {
        append_tag(&mut self.bytes, tag);
        self.append_time(time);
        self.bytes.push(SOH);
        self
    }

    fn append_time(&mut self, time: Timestamp) {
        if let Some((_, text)) = self.cached_time.as_ref().filter(|it| it.0 == time.0 / SECOND) {
            self.bytes.extend_from_slice(text);
            return append_digits(&mut self.bytes, time.0 / MILLISECOND, 3);
        }
        let start = self.bytes.len();
        time.format_value(&mut self.bytes);
        self.cached_time = self.bytes[start..].first_chunk().map(|&text| (time.0 / SECOND, text));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_the_same_frames_as_the_library_encoder() {
        let (mut writer, mut actual) = (Writer::default(), Vec::new());
        for (tag, length) in [(1, 1), (11, 90), (99, 91), (151, 989), (151, 990), (5001, 20_000)] {
            let (mut encoder, value) = (ironfix_tagvalue::Encoder::default(), "z".repeat(length));
            encoder.put_raw(tag::MSG_TYPE, b"8");
            encoder.put_raw(tag, value.as_bytes());

            let start = writer.start_message(&mut actual, "8");
            writer.put_text(tag, value).finish_message(&mut actual, start);

            assert_eq!(&actual[start..], encoder.finish().unwrap());
        }
    }
}
