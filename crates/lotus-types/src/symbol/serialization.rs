//! A binary format has a symbol's eight bytes. JSON has those of a short symbol, and a long name as text.

use super::Symbol;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

impl Serialize for Symbol {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() && self.has_long_name() {
            // The reader keeps a name for good, so it gets none from untrusted input.
            true if self.lacks_name() => serializer.serialize_str(&self.format_key()),
            true => serializer.serialize_str(&self.get_text()),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Symbol {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected a symbol as text or as eight bytes")]
        enum ReadableSymbol {
            Bytes([u8; 8]),
            Text(String),
        }
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        match ReadableSymbol::deserialize(deserializer)? {
            ReadableSymbol::Bytes(bytes) => Ok(Self(bytes)),
            ReadableSymbol::Text(text) => text.parse().map_err(Error::custom),
        }
    }
}

/// With `#[serde(with = "with_name")]`, a long name follows its key in a binary format too. Every
/// stored instrument has that, so whoever reads a log, a snapshot or a record learns the names.
pub(crate) mod with_name {
    use super::*;

    pub fn serialize<S: Serializer>(symbol: &Symbol, serializer: S) -> Result<S::Ok, S::Error> {
        match symbol.has_long_name() && !serializer.is_human_readable() {
            true => (symbol, symbol.get_text()).serialize(serializer),
            false => symbol.serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Symbol, D::Error> {
        match deserializer.is_human_readable() {
            true => Symbol::deserialize(deserializer),
            false => deserializer.deserialize_tuple(2, NameVisitor),
        }
    }

    struct NameVisitor;

    impl<'de> Visitor<'de> for NameVisitor {
        type Value = Symbol;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a key, and its name if that is long")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Symbol, A::Error> {
            let symbol: Symbol =
                items.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
            if symbol.has_long_name() {
                let name: crate::symbol::Name =
                    items.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
                symbol.record_name(&name);
            }
            Ok(symbol)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::de::value::{self, StrDeserializer};

    /// A node reads the symbols of the admin API like this, whether they are listed or not.
    #[test]
    #[should_panic(expected = "has the same key as")]
    fn known_issue_unlisted_name_blocks_listing() {
        let read_name = |name| Symbol::deserialize(StrDeserializer::<value::Error>::new(name));
        read_name("XYZ 270319P01229500").unwrap();

        read_name("XYZ 270922C03800500").unwrap();
    }
}
