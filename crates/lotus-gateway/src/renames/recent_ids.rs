//! The ids by which a connection recognizes that a replace may duplicate a live one.

use lotus_types::{OrderId, Symbol};

pub(super) const RECENT_ID_COUNT: usize = 1024;
/// An entry has the tag of an id in these bits, and one bit for each instrument above them.
const TAG_MASK: u64 = 0xffff;
/// A connection's further instruments share the last bit.
const MAX_SYMBOL_COUNT: usize = TAG_MASK.leading_zeros() as usize - 1;

/// A direct-mapped cache of recently used ids. An id never evicts the same id of another instrument.
#[derive(Default)]
pub(super) struct RecentIds {
    /// Empty before the first id.
    entries: Vec<u64>,
    /// In the order of their bits.
    symbols: Vec<Symbol>,
}

impl RecentIds {
    #[inline]
    pub fn insert_ids(&mut self, symbol: Symbol, order_ids: [OrderId; 2]) {
        self.entries.resize(RECENT_ID_COUNT, 0);
        let symbol_bit = self.assign_symbol_bit(symbol);
        for (index, tag) in order_ids.map(compute_tag) {
            let entry = &mut self.entries[index];
            *entry = symbol_bit | if *entry & TAG_MASK == tag { *entry } else { tag };
        }
    }

    pub fn may_contain(&mut self, symbol: Symbol, order_id: OrderId) -> bool {
        let ((index, tag), symbol_bit) = (compute_tag(order_id), self.assign_symbol_bit(symbol));
        self.entries
            .get(index)
            .is_some_and(|entry| entry & TAG_MASK == tag && entry & symbol_bit != 0)
    }

    fn assign_symbol_bit(&mut self, symbol: Symbol) -> u64 {
        let index = self.symbols.iter().take_while(|&&other| other != symbol).count();
        if index == self.symbols.len() && index < MAX_SYMBOL_COUNT {
            self.symbols.push(symbol);
        }
        (TAG_MASK + 1) << index
    }
}

/// Returns the index of an id in `RecentIds::entries`, and its nonzero tag.
fn compute_tag(OrderId(id): OrderId) -> (usize, u64) {
    (id as usize % RECENT_ID_COUNT, id / RECENT_ID_COUNT as u64 % TAG_MASK + 1)
}
