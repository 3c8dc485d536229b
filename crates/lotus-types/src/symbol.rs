//! Instrument names and their assignment to partitions.

use crate::PartitionId;
use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};
use std::{fmt, str::FromStr};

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
    /// with the high half XORed into the low half, modulo `partition_count`.
    pub fn get_partition(self, partition_count: u16) -> PartitionId {
        let hash = self.0.iter().fold(0xcbf2_9ce4_8422_2325_u64, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x0000_0100_0000_01b3)
        });
        PartitionId(((hash ^ (hash >> 32)) as u32 % u32::from(partition_count)) as u16)
    }

    /// Returns whether the symbol starts with `_`, which marks availability probes. Exports omit
    /// reserved symbols.
    pub fn is_reserved(self) -> bool {
        self.0[0] == b'_'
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
    fn spreads_sequential_symbols_over_all_partitions() {
        let mut counts = [0; 64];
        for index in 0..4000 {
            let symbol: Symbol = format!("S{index:04}").parse().unwrap();
            counts[usize::from(symbol.get_partition(64).0)] += 1;
        }
        assert!(counts.iter().all(|count| (35..=95).contains(count)), "{counts:?}");
    }
}
