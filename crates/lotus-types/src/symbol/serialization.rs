//! A binary format has a symbol's eight bytes. JSON has those of a short symbol, and a long name as text.

use super::Symbol;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};

static IS_JSON_TRUSTED: AtomicBool = AtomicBool::new(true);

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
        match deserializer.is_human_readable() {
            true => deserialize_readable(deserializer, IS_JSON_TRUSTED.load(Ordering::Relaxed)),
            false => Deserialize::deserialize(deserializer).map(Self),
        }
    }
}

impl Symbol {
    /// Makes this process read symbols in JSON with [`parse_untrusted`](Self::parse_untrusted), except
    /// that of an instrument. A node's requests can have unlisted names, which must not reserve a key.
    pub fn distrust_json_names() {
        IS_JSON_TRUSTED.store(false, Ordering::Relaxed);
    }
}

fn deserialize_readable<'de, D: Deserializer<'de>>(
    deserializer: D,
    is_trusted: bool,
) -> Result<Symbol, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a symbol as text or as eight bytes")]
    enum ReadableSymbol {
        Bytes([u8; 8]),
        Text(String),
    }
    match ReadableSymbol::deserialize(deserializer)? {
        ReadableSymbol::Bytes(bytes) => Ok(Symbol(bytes)),
        ReadableSymbol::Text(text) if is_trusted => text.parse().map_err(Error::custom),
        ReadableSymbol::Text(text) => Symbol::parse_untrusted(&text).map_err(Error::custom),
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
            true => deserialize_readable(deserializer, true),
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
