//! Instrument names and their assignment to partitions.

use crate::{Action, OrderId, OrderOptions, PartitionId, Price, Quantity, Side, TimeInForce};
use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};
use std::{fmt, str::FromStr};

/// Most partitions that a venue can have. A login with one entry for each fits in one frame.
pub const MAX_PARTITION_COUNT: u16 = 1024;

/// Most instruments that a listing file can have.
pub const MAX_INSTRUMENT_COUNT: usize = 2_000_000;

/// An order that neither rests nor trades in a reserved symbol. Its id is therefore always free.
pub const PROBE_ORDER: Action = Action::New {
    order_id: OrderId(1),
    side: Side::Buy,
    price: Some(Price(1)),
    quantity: Quantity(1),
    time_in_force: TimeInForce::ImmediateOrCancel,
    options: OrderOptions::NONE,
};

/// One to eight printable ASCII characters, padded on the right with NUL. Case is significant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Symbol(pub [u8; 8]);

/// Text that is not a valid [`Symbol`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a symbol: expected 1 to 8 ASCII letters, digits or the characters . - _ / : \
     starting with a letter, a digit or _"
)]
pub struct ParseSymbolError(String);

impl Symbol {
    /// Returns the partition that holds this symbol: the 64-bit FNV-1a hash of its eight bytes,
    /// with the high half XORed into the low half, modulo `partition_count`. A wildcard has its
    /// number in place of the hash.
    #[inline(always)]
    pub fn get_partition(self, partition_count: u16) -> PartitionId {
        if let Some(PartitionId(number)) = self.get_wildcard_partition() {
            return PartitionId(number % partition_count);
        }
        let hash = self.0.iter().fold(0xcbf2_9ce4_8422_2325_u64, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x0000_0100_0000_01b3)
        });
        PartitionId(((hash ^ (hash >> 32)) as u32 % u32::from(partition_count)) as u16)
    }

    /// Returns the symbol that stands for every instrument of `partition` in a mass cancel: `*`
    /// and the partition's number, such as `*12`. No instrument can have it.
    pub fn create_wildcard(partition: PartitionId) -> Self {
        let (text, mut bytes) = (format!("*{partition}"), [0; 8]);
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Self(bytes)
    }

    /// Returns the argument of [`create_wildcard`](Self::create_wildcard), if this is a wildcard.
    #[inline]
    pub fn get_wildcard_partition(self) -> Option<PartitionId> {
        if self.0[0] == b'*' { self.parse_wildcard() } else { None }
    }

    #[cold]
    fn parse_wildcard(self) -> Option<PartitionId> {
        let digits = str::from_utf8(&self.0[1..]).ok()?.trim_end_matches('\0');
        let partition = PartitionId(digits.parse().ok()?);
        (Self::create_wildcard(partition) == self).then_some(partition)
    }

    /// Returns whether the symbol starts with `_`, which marks availability probes. Exports omit
    /// reserved symbols.
    pub fn is_reserved(self) -> bool {
        self.0[0] == b'_'
    }

    /// Returns whether the instrument counts as unlisted for `action`. No export has the orders of a
    /// reserved symbol, so it takes only [`PROBE_ORDER`].
    #[inline]
    pub fn excludes_action(self, action: &Action) -> bool {
        self.is_reserved()
            && matches!(action, Action::New { .. } | Action::Replace { .. })
            && *action != PROBE_ORDER
    }

    /// Fails for a reserved symbol that is not one of the [probes](Self::list_probes).
    pub fn check_reservation(self, partition_count: u16) -> Result<(), String> {
        match self.is_reserved() && !Self::list_probes(partition_count).contains(&self) {
            true => Err(format!("symbol {self} starts with `_`, which is reserved for probes")),
            false => Ok(()),
        }
    }

    /// Returns the first of `_0`, `_1`, ... that falls in each partition, in partition order.
    pub fn list_probes(partition_count: u16) -> Vec<Self> {
        let mut symbols = std::collections::BTreeMap::new();
        let mut index = 0;
        while symbols.len() < usize::from(partition_count) {
            let symbol: Self =
                format!("_{index}").parse().expect("seven digits reach every partition");
            symbols.entry(symbol.get_partition(partition_count)).or_insert(symbol);
            index += 1;
        }
        symbols.into_values().collect()
    }
}

/// Hashes one integer. An array would also hash its length.
impl Hash for Symbol {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from_le_bytes(self.0));
    }
}

impl FromStr for Symbol {
    type Err = ParseSymbolError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_initial = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
        let is_valid = text.len() <= 8
            && text.bytes().next().is_some_and(is_initial)
            && text.bytes().all(|byte| is_initial(byte) || b".-/:".contains(&byte));
        if !is_valid {
            return Err(ParseSymbolError(text.to_owned()));
        }
        let mut bytes = [0; 8];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let length = self.0.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        formatter.pad(&self.0[..length].escape_ascii().to_string())
    }
}

impl fmt::Debug for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_symbols_that_a_spreadsheet_would_evaluate() {
        for text in ["", "=A1", "-A", "+A", "@A", "A B", "TOOLONGXX", "Ä"] {
            assert!(text.parse::<Symbol>().is_err(), "{text:?} was accepted");
        }
        assert_eq!("BTC/USD".parse::<Symbol>().unwrap().to_string(), "BTC/USD");
    }

    #[test]
    fn maps_only_canonical_wildcards_to_their_partitions() {
        let wildcard = Symbol::create_wildcard(PartitionId(12));
        assert_eq!((wildcard.to_string().as_str(), wildcard.get_partition(64).0), ("*12", 12));
        for bytes in [b"*012\0\0\0\0", b"*+1\0\0\0\0\0", b"*\0\0\0\0\0\0\0", b"*9999999"] {
            assert_eq!(Symbol(*bytes).get_wildcard_partition(), None);
        }
    }

    #[test]
    fn spreads_sequential_symbols_over_all_partitions() {
        let mut counts = [0; 64];
        for index in 0..4000 {
            let symbol: Symbol = format!("S{index:04}").parse().unwrap();
            counts[usize::from(symbol.get_partition(64).0)] += 1;
        }
        assert!(counts.iter().all(|count| (35..=95).contains(count)), "{counts:?}");
    }
}
