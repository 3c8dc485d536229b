//! Hash index from a key to its slot. A lookup reads one cache line, which can be
//! prefetched, and growth never rehashes more than one bucket.
//!
//! Buckets are added one at a time by linear hashing: with `n` buckets and `2^k` the next power of
//! two, a hash selects bucket `hash mod 2^k`, or `hash mod 2^(k-1)` if that one does not exist yet.

use crate::arena::{Arena, NIL, Slot};
use foldhash::quality::FixedState;
use lotus_types::prefetch;
use std::hash::BuildHasher;
use wide::u32x8;

const LANE_COUNT: usize = 7;
/// Mean number of entries per bucket above which a bucket is split. Few then overflow.
const BUCKET_LOAD: usize = 2;
const VACANT: u32 = 0;
/// Set in every stored hash, which makes it differ from [`VACANT`].
const OCCUPIED_BIT: u32 = 1 << 31;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket {
    /// The last one pads the vector and is always vacant.
    hashes: [u32; LANE_COUNT + 1],
    slots: [u32; LANE_COUNT],
    /// The next bucket of the chain, in `overflow_buckets`.
    next: u32,
}

impl Bucket {
    const EMPTY: Self = Self { hashes: [VACANT; _], slots: [NIL; _], next: NIL };

    /// Returns a bit for each lane that holds `hash`.
    #[inline(always)]
    fn match_lanes(&self, hash: u32) -> u32 {
        u32x8::from_array(self.hashes).simd_eq(u32x8::splat(hash)).to_bitmask()
            & ((1 << LANE_COUNT) - 1)
    }

    #[inline(always)]
    fn find_lane(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<usize> {
        let mut lanes = self.match_lanes(hash);
        while lanes != 0 {
            let lane = lanes.trailing_zeros() as usize;
            if is_match(self.slots[lane]) {
                return Some(lane);
            }
            lanes &= lanes - 1;
        }
        None
    }

    #[inline(always)]
    fn try_insert(&mut self, hash: u32, slot: u32) -> bool {
        let lane = self.find_lane(VACANT, |_| true);
        lane.map(|lane| (self.hashes[lane], self.slots[lane]) = (hash | OCCUPIED_BIT, slot))
            .is_some()
    }

    #[inline(always)]
    fn try_remove(&mut self, hash: u32, slot: u32) -> bool {
        let lane = self.find_lane(hash | OCCUPIED_BIT, |candidate| candidate == slot);
        lane.map(|lane| self.hashes[lane] = VACANT).is_some()
    }
}

impl Slot for Bucket {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.next
    }
}

/// Maps hashes to the slots of another container, which has the keys.
pub struct HashIndex {
    /// The first bucket of each chain. None is ever removed.
    buckets: Arena<Bucket>,
    /// None of those in a chain is empty.
    overflow_buckets: Arena<Bucket>,
    /// `2^k - 1`.
    bucket_mask: u32,
    entry_count: usize,
    hasher: FixedState,
}

impl HashIndex {
    /// Creates an empty index, whose hashes depend on `hash_seed`.
    pub fn new(hash_seed: u64) -> Self {
        let mut buckets = Arena::new();
        buckets.insert(Bucket::EMPTY);
        Self {
            buckets,
            overflow_buckets: Arena::new(),
            bucket_mask: 0,
            entry_count: 0,
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the hash of a key of two words.
    #[inline(always)]
    pub fn compute_hash(&self, low: u64, high: u64) -> u32 {
        self.hasher.hash_one(u128::from(high) << 64 | u128::from(low)) as u32
    }

    /// Returns a slot that is likely to be the one with `hash`, or `u32::MAX`.
    #[inline(always)]
    pub fn guess_slot(&self, hash: u32) -> u32 {
        let bucket = &self.buckets[self.select_bucket(hash)];
        let lane = bucket.match_lanes(hash | OCCUPIED_BIT).trailing_zeros();
        bucket.slots.get(lane as usize).copied().unwrap_or(NIL)
    }

    #[inline(always)]
    pub(crate) fn prefetch_table(&self) {
        self.buckets.prefetch_table();
    }

    /// Starts loading the bucket of `hash`.
    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch(&self.buckets[self.select_bucket(hash)]);
    }

    /// Returns the slot with `hash` for which `is_match` holds.
    #[inline(always)]
    pub fn find_slot(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let mut bucket = &self.buckets[self.select_bucket(hash)];
        loop {
            if let Some(lane) = bucket.find_lane(hash | OCCUPIED_BIT, &is_match) {
                return Some(bucket.slots[lane]);
            }
            if bucket.next == NIL {
                return None;
            }
            bucket = &self.overflow_buckets[bucket.next];
        }
    }

    /// Adds `slot`, whose key has `hash`.
    #[inline(always)]
    pub fn insert_slot(&mut self, hash: u32, slot: u32) {
        self.insert_entry(hash, slot);
        self.entry_count += 1;
        if self.entry_count > self.buckets.get_slot_count() * BUCKET_LOAD {
            self.split_bucket();
        }
    }

    #[inline(always)]
    fn insert_entry(&mut self, hash: u32, slot: u32) {
        let index = self.select_bucket(hash);
        if !self.buckets[index].try_insert(hash, slot) {
            self.insert_into_overflow(index, hash, slot);
        }
    }

    #[cold]
    fn insert_into_overflow(&mut self, index: u32, hash: u32, slot: u32) {
        let first = &mut self.buckets[index].next;
        let mut next = *first;
        loop {
            if next == NIL {
                next = self.overflow_buckets.insert(Bucket { next: *first, ..Bucket::EMPTY });
                *first = next;
            }
            if self.overflow_buckets[next].try_insert(hash, slot) {
                return;
            }
            next = self.overflow_buckets[next].next;
        }
    }

    /// Removes `slot`, which must have been added with `hash`.
    #[inline(always)]
    pub fn remove_slot(&mut self, hash: u32, slot: u32) {
        let index = self.select_bucket(hash);
        if !self.buckets[index].try_remove(hash, slot) {
            self.remove_from_overflow(index, hash, slot);
        }
        self.entry_count -= 1;
    }

    #[cold]
    fn remove_from_overflow(&mut self, index: u32, hash: u32, slot: u32) {
        let (mut previous, mut current) = (NIL, self.buckets[index].next);
        loop {
            assert_ne!(current, NIL, "slot {slot} with hash {hash:#x} is not indexed");
            if self.overflow_buckets[current].try_remove(hash, slot) {
                break;
            }
            (previous, current) = (current, self.overflow_buckets[current].next);
        }
        let Bucket { hashes, next, .. } = self.overflow_buckets[current];
        if hashes == Bucket::EMPTY.hashes {
            self.overflow_buckets.remove(current);
            match previous {
                NIL => self.buckets[index].next = next,
                _ => self.overflow_buckets[previous].next = next,
            }
        }
    }

    #[inline(always)]
    fn select_bucket(&self, hash: u32) -> u32 {
        let index = hash & self.bucket_mask;
        let is_present = (index as usize) < self.buckets.get_slot_count();
        std::hint::select_unpredictable(is_present, index, index & (self.bucket_mask >> 1))
    }

    #[cold]
    fn split_bucket(&mut self) {
        let new_index = self.buckets.get_slot_count() as u32;
        self.bucket_mask = (new_index + 1).next_power_of_two() - 1;
        let source_index = new_index & (self.bucket_mask >> 1);
        let source = &mut self.buckets[source_index];
        let mut next = std::mem::replace(&mut source.next, NIL);
        let (hashes, bit) =
            (u32x8::from_array(source.hashes), u32x8::splat(new_index ^ source_index));
        let moved_hashes = hashes & (hashes & bit).simd_eq(bit);
        let target = Bucket { hashes: moved_hashes.to_array(), slots: source.slots, next: NIL };
        source.hashes = (hashes ^ moved_hashes).to_array();
        self.buckets.insert(target);
        self.buckets.prefetch_slot(source_index + 1);
        while next != NIL {
            let bucket = self.overflow_buckets[next];
            self.overflow_buckets.remove(next);
            let entries = bucket.hashes.into_iter().zip(bucket.slots);
            for (hash, slot) in entries.filter(|&(hash, _)| hash != VACANT) {
                self.insert_entry(hash, slot);
            }
            next = bucket.next;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_colliding_entries_through_splits_and_removals() {
        let compute_hash = |slot: u32| slot % 5 * 12;
        let mut index = HashIndex::new(0);
        (0..500).for_each(|slot| index.insert_slot(compute_hash(slot), slot));
        (100..400).for_each(|slot| index.remove_slot(compute_hash(slot), slot));

        for slot in 0..500 {
            let actual = index.find_slot(compute_hash(slot), |candidate| candidate == slot);
            assert_eq!(actual, Some(slot).filter(|slot| !(100..400).contains(slot)));
        }
    }
}
