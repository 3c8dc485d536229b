//! Builds messages in a reused buffer.

use crate::{FormatValue, MILLISECOND, ValueBuffer, tag};
use arrayvec::ArrayString;
use ironfix_tagvalue::Encoder;
use lotus_types::Timestamp;
use std::fmt::{Display, Write};

const MAX_TEXT_LENGTH: usize = 512;

/// The message that is being built.
#[derive(Debug, Default)]
pub struct Writer {
    /// Its default `BeginString` is `FIX.4.4`.
    encoder: Encoder,
    /// The last timestamp written, in milliseconds and as text.
    cached_time: (Option<u64>, ValueBuffer),
}

impl Writer {
    pub(crate) fn start_message(&mut self, message_type: &str) -> &mut Self {
        self.encoder.clear();
        self.put_text(tag::MSG_TYPE, message_type)
    }

    /// Adds the length and checksum, and returns the frame.
    pub(crate) fn finish_message(&mut self) -> &[u8] {
        self.encoder.finish().expect("values are not empty and contain no delimiter")
    }

    /// Appends a field.
    pub fn put_value(&mut self, tag: u32, value: impl FormatValue) -> &mut Self {
        let mut buffer = ValueBuffer::new();
        value.format_value(&mut buffer);
        self.put_text(tag, buffer)
    }

    /// Appends a field, unless `value` is `None`.
    pub fn put_optional(&mut self, tag: u32, value: Option<impl FormatValue>) -> &mut Self {
        if let Some(value) = value {
            self.put_value(tag, value);
        }
        self
    }

    /// Appends a field. `text` must not be empty or contain the delimiter.
    pub fn put_text(&mut self, tag: u32, text: impl AsRef<[u8]>) -> &mut Self {
        self.encoder.put_raw(tag, text.as_ref());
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
        let (milliseconds, text) = &mut self.cached_time;
        if milliseconds.replace(time.0 / MILLISECOND) != *milliseconds {
            text.clear();
            time.format_value(text);
        }
        self.encoder.put_raw(tag, text);
        self
    }
}
