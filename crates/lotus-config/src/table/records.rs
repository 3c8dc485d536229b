//! Splits delimited text into records.
//!
//! This drives `csv_core` directly, because `csv::Reader` reports the wrong line after an empty
//! line or a CRLF, has no limit on a record's size, and accepts a quote that is never closed.

use csv_core::{ReadRecordResult, ReaderBuilder};
use std::io::BufRead;

const MAX_RECORD_LENGTH: usize = 1 << 20;
const MAX_FIELD_COUNT: usize = 1 << 15;

pub struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    /// Line of the next unread byte.
    next_line: u64,
    is_after_carriage_return: bool,
    pub record: Record,
}

/// The most recently read record.
pub struct Record {
    bytes: Vec<u8>,
    field_ends: Vec<usize>,
    pub field_count: usize,
    /// Line on which the record starts.
    pub line: u64,
}

impl Record {
    /// Returns a field without surrounding ASCII whitespace. Missing fields are empty.
    #[inline]
    pub fn get_field(&self, index: usize) -> &[u8] {
        if index >= self.field_count {
            return &[];
        }
        let start = if index == 0 { 0 } else { self.field_ends[index - 1] };
        self.bytes[start..self.field_ends[index]].trim_ascii()
    }

    /// Returns the number of fields up to the last one that is not empty.
    #[inline]
    pub fn count_used_fields(&self) -> usize {
        (0..self.field_count).rfind(|&index| !self.get_field(index).is_empty()).map_or(0, |i| i + 1)
    }
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        let (bytes, field_ends) = (vec![0; MAX_RECORD_LENGTH], vec![0; MAX_FIELD_COUNT]);
        Self {
            input,
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            next_line: 1,
            is_after_carriage_return: false,
            record: Record { bytes, field_ends, field_count: 0, line: 0 },
        }
    }

    /// Reads the next record into `self.record`. Returns false at the end of the input.
    pub fn read_record(&mut self) -> Result<bool, String> {
        self.skip_line_breaks()?;
        (self.record.line, self.record.field_count) = (self.next_line, 0);
        let mut length = 0;
        loop {
            let input = self.input.fill_buf().map_err(|error| error.to_string())?;
            let is_at_end = input.is_empty();
            if is_at_end && self.record.field_count + length == 0 {
                return Ok(false);
            }
            // A final line break ends the record unless a quote is open.
            let input = if is_at_end { b"\n" } else { input };
            let Record { bytes, field_ends, field_count, .. } = &mut self.record;
            let newline_count = self.parser.line();
            let (result, input_length, output_length, end_count) = self.parser.read_record(
                input,
                &mut bytes[length..],
                &mut field_ends[*field_count..],
            );
            self.next_line += self.parser.line() - newline_count;
            self.is_after_carriage_return = input[..input_length].ends_with(b"\r");
            self.input.consume(if is_at_end { 0 } else { input_length });
            length += output_length;
            *field_count += end_count;
            match result {
                ReadRecordResult::Record => {
                    self.next_line += u64::from(self.is_after_carriage_return);
                    return Ok(true);
                }
                ReadRecordResult::InputEmpty if !is_at_end => {}
                ReadRecordResult::InputEmpty | ReadRecordResult::End => {
                    return Err("a quoted field has no closing quote".to_owned());
                }
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(format!(
                        "the row exceeds {MAX_RECORD_LENGTH} bytes or {MAX_FIELD_COUNT} fields; \
                         check for a missing closing quote"
                    ));
                }
            }
        }
    }

    fn skip_line_breaks(&mut self) -> Result<(), String> {
        while let [byte @ (b'\r' | b'\n'), ..] =
            *self.input.fill_buf().map_err(|error| error.to_string())?
        {
            self.next_line += u64::from(byte == b'\r' || !self.is_after_carriage_return);
            self.is_after_carriage_return = byte == b'\r';
            self.input.consume(1);
        }
        Ok(())
    }
}
