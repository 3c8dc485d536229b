//! JSON that every parser reads exactly.
//!
//! JavaScript, `jq` and many others round integers above 2^53. Fields that usually exceed that, such
//! as ids and times in nanoseconds, are therefore always strings. Any other integer becomes a string
//! only if it is that large.

use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};
use std::io::{self, Write};

const MAX_SAFE_INTEGER: u128 = (1 << 53) - 1;

#[derive(Default)]
struct ExactFormatter {
    /// The serializer itself quotes an integer key.
    is_in_string: bool,
}

impl Formatter for ExactFormatter {
    fn write_u64<W: ?Sized + Write>(&mut self, writer: &mut W, value: u64) -> io::Result<()> {
        self.write_u128(writer, value.into())
    }

    fn write_u128<W: ?Sized + Write>(&mut self, writer: &mut W, value: u128) -> io::Result<()> {
        let quote = if value > MAX_SAFE_INTEGER && !self.is_in_string { "\"" } else { "" };
        write!(writer, "{quote}{value}{quote}")
    }

    fn begin_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.is_in_string = true;
        writer.write_all(b"\"")
    }

    fn end_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.is_in_string = false;
        writer.write_all(b"\"")
    }
}

/// Returns `value` as one line.
pub fn format_json(value: impl Serialize) -> io::Result<String> {
    let mut serializer = Serializer::with_formatter(Vec::new(), ExactFormatter::default());
    value.serialize(&mut serializer)?;
    String::from_utf8(serializer.into_inner()).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn quotes_only_the_integers_that_a_double_cannot_identify() {
        let value = ((1_u64 << 53) - 1, 1_u128 << 53, BTreeMap::from([(u64::MAX, u64::MAX)]));

        let expected = r#"[9007199254740991,"9007199254740992",{"18446744073709551615":"18446744073709551615"}]"#;
        assert_eq!(format_json(value).unwrap(), expected);
    }
}
