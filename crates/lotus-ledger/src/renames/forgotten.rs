//! Tells whether an id without a link may be the new id of a removed one
//! (`journal/bugs/replace_of_forgotten_id_misses_cancel.md`).
//!
//! A Bloom filter has the removed ids. It can fill up, so the ids that orders have recently had are
//! kept exactly, and override it. An error of either only causes a refusal.

use lotus_types::{OrderId, RequestId, Symbol, charge_reductions};
use std::collections::BTreeSet;

const BIT_INDEX_WIDTH: u32 = 20;
const WORD_COUNT: usize = (1 << BIT_INDEX_WIDTH) / 64;
/// Arbitrary odd constants, one for each hash function.
const MULTIPLIERS: [u64; 3] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];
/// The capacity of each set in `used_ids`. Overflow discards the older set.
const USED_CAPACITY: usize = 8192;

pub(super) struct ForgottenIds {
    /// The highest request id of a removed link.
    pub last_request_id: RequestId,
    filter: Box<[u64]>,
    /// The ids that an order has had since their last link was removed, the newer set first.
    used_ids: [BTreeSet<(Symbol, OrderId)>; 2],
}

impl Default for ForgottenIds {
    fn default() -> Self {
        Self {
            last_request_id: RequestId(0),
            filter: vec![0; WORD_COUNT].into(),
            used_ids: Default::default(),
        }
    }
}

impl ForgottenIds {
    pub fn insert_id(&mut self, id: (Symbol, OrderId), request_id: RequestId) {
        self.last_request_id = request_id.max(self.last_request_id);
        compute_bits(id).into_iter().for_each(|(index, mask)| self.filter[index] |= mask);
        self.used_ids.iter_mut().for_each(|ids| _ = ids.remove(&id));
    }

    /// Records that `id` has named an order, so that no earlier replace gives it a meaning.
    #[inline(never)]
    pub fn record_use(&mut self, id: (Symbol, OrderId)) {
        charge_reductions(1);
        if self.used_ids[0].len() == USED_CAPACITY {
            charge_reductions(USED_CAPACITY / 64);
            self.used_ids[1] = std::mem::take(&mut self.used_ids[0]);
        }
        self.used_ids[0].insert(id);
    }

    pub fn may_contain_id(&self, id: (Symbol, OrderId)) -> bool {
        compute_bits(id).into_iter().all(|(index, mask)| self.filter[index] & mask != 0)
            && !self.used_ids.iter().any(|ids| ids.contains(&id))
    }
}

/// Returns the word index and the mask of each bit of an id.
fn compute_bits((symbol, order_id): (Symbol, OrderId)) -> [(usize, u64); 3] {
    MULTIPLIERS.map(|multiplier| {
        let value = u64::from_le_bytes(symbol.0).wrapping_mul(multiplier) ^ order_id.0;
        let bit_index = value.wrapping_mul(multiplier) >> (64 - BIT_INDEX_WIDTH);
        (bit_index as usize / 64, 1 << (bit_index % 64))
    })
}
