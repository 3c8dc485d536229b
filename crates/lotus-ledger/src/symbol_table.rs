//! Finds an instrument's index with one cache miss, which can be prefetched. A `HashMap` needs two
//! dependent ones. Only operators list symbols, so the hash need not resist an attack.

use crate::InstrumentIndex;
use lotus_types::{Symbol, prefetch};

const BUCKET_CAPACITY: usize = 5;
/// The most symbols per bucket on average. Few buckets then overflow into the next.
const BUCKET_LOAD: usize = 3;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket {
    symbols: [Symbol; BUCKET_CAPACITY],
    indexes: [InstrumentIndex; BUCKET_CAPACITY],
    length: u32,
}

impl Bucket {
    const EMPTY: Self = Self { symbols: [Symbol([0; 8]); _], indexes: [0; _], length: 0 };
}

/// Nothing is ever removed.
#[derive(Clone)]
pub(crate) struct SymbolTable {
    buckets: Box<[Bucket]>,
    symbol_count: usize,
}

impl Default for SymbolTable {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl SymbolTable {
    pub fn with_capacity(symbol_count: usize) -> Self {
        let buckets = vec![Bucket::EMPTY; symbol_count / BUCKET_LOAD + 1].into();
        Self { buckets, symbol_count: 0 }
    }

    #[inline(always)]
    fn compute_position(&self, symbol: Symbol) -> usize {
        let product = u128::from(u64::from_le_bytes(symbol.0)) * 0x9e37_79b9_7f4a_7c15;
        let hash = ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
    }

    #[inline(always)]
    pub fn prefetch_symbol(&self, symbol: Symbol) {
        prefetch(&self.buckets[self.compute_position(symbol)]);
    }

    #[inline(always)]
    pub fn find_index(&self, symbol: Symbol) -> Option<InstrumentIndex> {
        let mut position = self.compute_position(symbol);
        loop {
            let Bucket { symbols, indexes, length } = &self.buckets[position];
            // A search that stops at the match would be mispredicted.
            let matches = symbols.iter().rfold(0, |bits, &it| bits << 1 | u32::from(it == symbol));
            if matches.trailing_zeros() < *length {
                return Some(indexes[matches.trailing_zeros() as usize]);
            } else if (*length as usize) < BUCKET_CAPACITY {
                return None;
            }
            position = (position + 1) % self.buckets.len();
        }
    }

    /// Returns the index of a listed `symbol`.
    #[inline]
    pub fn get_index(&self, symbol: Symbol) -> InstrumentIndex {
        self.find_index(symbol).expect("the symbol is listed")
    }

    /// Adds `symbol`, which must be new.
    pub fn insert_symbol(&mut self, symbol: Symbol, index: InstrumentIndex) {
        if self.symbol_count == self.buckets.len() * BUCKET_LOAD {
            let old = std::mem::replace(self, Self::with_capacity(2 * self.symbol_count));
            for Bucket { symbols, indexes, length } in old.buckets {
                let entries = symbols.into_iter().zip(indexes).take(length as usize);
                entries.for_each(|(symbol, index)| self.insert_symbol(symbol, index));
            }
        }
        let mut position = self.compute_position(symbol);
        while self.buckets[position].length as usize == BUCKET_CAPACITY {
            position = (position + 1) % self.buckets.len();
        }
        let Bucket { symbols, indexes, length } = &mut self.buckets[position];
        (symbols[*length as usize], indexes[*length as usize]) = (symbol, index);
        *length += 1;
        self.symbol_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_inserted_symbol_through_growth_and_no_other() {
        let create_symbol = |index: u32| format!("S{index}").parse().unwrap();
        let mut table = SymbolTable::default();

        (0..4000).for_each(|index| table.insert_symbol(create_symbol(index), index));

        assert_eq!(table.find_index(Symbol([0; 8])), None);
        for index in 0..8000 {
            assert_eq!(table.find_index(create_symbol(index)), (index < 4000).then_some(index));
        }
    }
}
