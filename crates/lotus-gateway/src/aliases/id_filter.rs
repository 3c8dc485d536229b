//! A Bloom filter of the order ids that the links name. A busy session nearly always has an
//! unanswered replace, and its other reports and cancels then need no search.

use lotus_types::OrderId;

const BIT_COUNT: usize = 1024;
/// It is rebuilt after this many links have been added, if it has no more than that.
pub(super) const REBUILD_INTERVAL: usize = 32;

#[derive(Default)]
pub(super) struct IdFilter {
    words: [u64; BIT_COUNT / 64],
    /// The links that were added since it was built.
    pub added_count: usize,
}

fn compute_bit_index(order_id: OrderId) -> usize {
    (order_id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - BIT_COUNT.ilog2())) as usize
}

impl IdFilter {
    pub fn insert_id(&mut self, order_id: OrderId) {
        let index = compute_bit_index(order_id);
        self.words[index / 64] |= 1 << (index % 64);
    }

    #[inline(always)]
    pub fn may_contain(&self, order_id: OrderId) -> bool {
        let index = compute_bit_index(order_id);
        self.words[index / 64] & 1 << (index % 64) != 0
    }
}
