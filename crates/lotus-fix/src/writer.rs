//! Builds messages in a reused buffer.

use crate::message::compute_checksum;
use crate::{FormatValue, MILLISECOND, ValueBuffer, tag};
use arrayvec::ArrayString;
use ironfix_tagvalue::SOH;
use lotus_types::Timestamp;
use std::fmt::{Display, Write};

const MAX_TEXT_LENGTH: usize = 512;
const FRAME_START: &[u8] = b"8=FIX.4.4\x019=";
/// The bytes reserved for `BeginString` and `BodyLength`.
const PREFIX_CAPACITY: usize = 24;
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

/// The message that is being built.
#[derive(Debug, Default)]
pub struct Writer {
    /// The body starts at `PREFIX_CAPACITY`.
    bytes: Vec<u8>,
    /// Recent timestamps, in milliseconds and as text. A report has two that usually differ.
    cached_times: [(Option<u64>, ValueBuffer); 4],
}

impl Writer {
    /// Returns a message whose body is sent later, under a new header.
    pub(crate) fn create_frame(
        message_type: &str,
        write_body: impl FnOnce(&mut Self),
    ) -> Box<[u8]> {
        let mut writer = Self::default();
        write_body(writer.start_message(message_type).put_time(tag::SENDING_TIME, Timestamp(0)));
        writer.finish_message().into()
    }

    pub(crate) fn start_message(&mut self, message_type: &str) -> &mut Self {
        self.bytes.clear();
        self.bytes.extend_from_slice(&[SOH; PREFIX_CAPACITY]);
        self.put_text(tag::MSG_TYPE, message_type)
    }

    /// Adds the length and checksum, and returns the frame.
    pub(crate) fn finish_message(&mut self) -> &[u8] {
        let mut buffer = itoa::Buffer::new();
        let body_length = buffer.format(self.bytes.len() - PREFIX_CAPACITY).as_bytes();
        let length_start = PREFIX_CAPACITY - 1 - body_length.len();
        let start = length_start - FRAME_START.len();
        self.bytes[start..length_start].copy_from_slice(FRAME_START);
        self.bytes[length_start..][..body_length.len()].copy_from_slice(body_length);
        let checksum = compute_checksum(&self.bytes[start..]);
        let digits = [checksum / 100, checksum / 10 % 10, checksum % 10].map(|digit| b'0' + digit);
        append_field(&mut self.bytes, CHECKSUM_TAG, &digits);
        &self.bytes[start..]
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
        append_field(&mut self.bytes, tag, text);
        self
    }

    /// Appends `Text`, which is cut short if it is too long.
    pub(crate) fn put_explanation(&mut self, explanation: impl Display) -> &mut Self {
        let mut text = ArrayString::<MAX_TEXT_LENGTH>::new();
        let _ = write!(text, "{explanation}");
        if text.is_empty() { self } else { self.put_text(tag::TEXT, text.as_str()) }
    }

    /// Appends a timestamp field.
    pub fn put_time(&mut self, tag: u32, time: Timestamp) -> &mut Self {
        let (milliseconds, text) = &mut self.cached_times[(time.0 / MILLISECOND % 4) as usize];
        if milliseconds.replace(time.0 / MILLISECOND) != *milliseconds {
            text.clear();
            time.format_value(text);
        }
        append_field(&mut self.bytes, tag, text);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_the_same_frames_as_the_library_encoder() {
        let mut writer = Writer::default();
        for (tag, length) in [(1, 1), (11, 90), (99, 91), (151, 1000), (5001, 20_000)] {
            let (mut encoder, value) = (ironfix_tagvalue::Encoder::default(), "z".repeat(length));
            encoder.put_raw(tag::MSG_TYPE, b"8");
            encoder.put_raw(tag, value.as_bytes());

            let actual = writer.start_message("8").put_text(tag, value).finish_message();

            assert_eq!(actual, encoder.finish().unwrap());
        }
    }
}
