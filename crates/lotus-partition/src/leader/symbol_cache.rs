//! Finds an instrument's index with one cache miss, which can be prefetched. The ledger's hash table
//! needs two dependent ones.

use lotus_ledger::Ledger;
use lotus_types::{Symbol, prefetch};

const BUCKET_BITS: u32 = 7;
const BUCKET_CAPACITY: usize = 6;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket {
    symbols: [Symbol; BUCKET_CAPACITY],
    indexes: [u16; BUCKET_CAPACITY],
    length: u8,
}

/// Holds the first symbols that are found. A history never reuses an index, so no entry goes stale.
pub(super) struct SymbolCache(Box<[Bucket; 1 << BUCKET_BITS]>);

#[inline(always)]
fn compute_bucket_index(symbol: Symbol) -> usize {
    (u64::from_le_bytes(symbol.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - BUCKET_BITS))
        as usize
}

impl SymbolCache {
    pub fn new() -> Self {
        Self(Box::new([Bucket { symbols: [Symbol([0; 8]); _], indexes: [0; _], length: 0 }; _]))
    }

    #[inline(always)]
    pub fn prefetch_symbol(&self, symbol: Symbol) {
        prefetch(&self.0[compute_bucket_index(symbol)]);
    }

    /// Returns `None` if `symbol` is not listed, or if its index exceeds 16 bits.
    #[inline(always)]
    pub fn find_instrument(&mut self, symbol: Symbol, ledger: &Ledger) -> Option<u16> {
        self.find_or_insert(symbol, || ledger.find_instrument(symbol)?.try_into().ok())
    }

    #[inline(always)]
    fn find_or_insert(
        &mut self,
        symbol: Symbol,
        find: impl FnOnce() -> Option<u16>,
    ) -> Option<u16> {
        let Bucket { symbols, indexes, length } = &mut self.0[compute_bucket_index(symbol)];
        // A search that stops at the match would be mispredicted.
        let matches =
            (symbols.iter().rev()).fold(0_u32, |bits, &it| bits << 1 | u32::from(it == symbol));
        let (position, used_count) = (matches.trailing_zeros() as usize, usize::from(*length));
        if position < used_count {
            return Some(indexes[position]);
        }
        let index = find()?;
        if used_count < BUCKET_CAPACITY {
            (symbols[used_count], indexes[used_count], *length) = (symbol, index, *length + 1);
        }
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_more_symbols_than_it_holds_and_no_unlisted_one() {
        let (mut cache, mut lookup_count) = (SymbolCache::new(), 0);
        assert_eq!(cache.find_or_insert(Symbol([0; 8]), || None), None);

        for index in (0..4000).chain(0..4000) {
            let find = || Some(index).inspect(|_| lookup_count += 1);
            assert_eq!(
                cache.find_or_insert(format!("S{index}").parse().unwrap(), find),
                Some(index)
            );
        }

        assert_eq!(lookup_count, 8000 - (BUCKET_CAPACITY << BUCKET_BITS));
    }
}
