//! Slot storage with stable indexes that never copies much at once.
//!
//! The first slots are one contiguous vector, which saves a dependent load (often a cache miss) on
//! every access to a typical book. A deep book continues in fixed chunks, which are never moved.

use lotus_types::prefetch;
use std::ops::{Index, IndexMut};

/// The absent index.
pub const NIL: u32 = u32::MAX;
/// Indexes stay below this, which leaves the top bit to callers as a tag.
pub const INDEX_LIMIT: u32 = 1 << 31;
const MAX_HEAD_LENGTH: usize = 1024;
const CHUNK_LENGTH: usize = 64;

/// A value that lends one of its fields to the free list while its slot is vacant.
pub trait Slot {
    fn get_free_link(&mut self) -> &mut u32;
}

pub struct Arena<T> {
    head: Vec<T>,
    chunks: Vec<Vec<T>>,
    slot_count: u32,
    free_head: u32,
}

impl<T: Slot> Arena<T> {
    pub fn new() -> Self {
        Self { head: Vec::new(), chunks: Vec::new(), slot_count: 0, free_head: NIL }
    }

    /// Returns the number of slots, occupied or vacant.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count as usize
    }

    /// Prefetches the slot `index`. Any other value stands for slot 0, which needs no branch.
    #[inline(always)]
    pub fn prefetch_slot(&self, index: u32) {
        if self.slot_count > 0 {
            prefetch(&self[std::hint::select_unpredictable(index < self.slot_count, index, 0)]);
        }
    }

    /// Prefetches the slot that the next insertion takes.
    #[inline(always)]
    pub fn prefetch_vacant_slot(&self) {
        self.prefetch_slot(self.free_head);
    }

    /// Stores `value` in the most recently vacated slot, which is the likeliest to be cached.
    #[inline(always)]
    pub fn insert(&mut self, value: T) -> u32 {
        let index = self.free_head;
        if index == NIL {
            return self.append_slot(value);
        }
        self.free_head = *std::mem::replace(&mut self[index], value).get_free_link();
        index
    }

    /// Vacates the occupied slot `index`.
    #[inline(always)]
    pub fn remove(&mut self, index: u32) {
        *self[index].get_free_link() = self.free_head;
        self.free_head = index;
    }

    #[cold]
    fn append_slot(&mut self, value: T) -> u32 {
        let index = self.slot_count;
        assert!(index < INDEX_LIMIT - 1, "arena is full at slot_count {index}");
        let head_length = self.head.len();
        if head_length < MAX_HEAD_LENGTH {
            if head_length == self.head.capacity() {
                // Doubling would leave up to half the memory unused.
                self.head.reserve_exact((head_length / 8 + 2).min(MAX_HEAD_LENGTH - head_length));
            }
            self.head.push(value);
        } else {
            let chunk_index = (index as usize - MAX_HEAD_LENGTH) / CHUNK_LENGTH;
            self.chunks.resize_with(chunk_index + 1, || Vec::with_capacity(CHUNK_LENGTH));
            self.chunks[chunk_index].push(value);
        }
        self.slot_count += 1;
        index
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        let index = index as usize;
        self.head.get(index).unwrap_or_else(|| {
            &self.chunks[(index - MAX_HEAD_LENGTH) / CHUNK_LENGTH][index % CHUNK_LENGTH]
        })
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let index = index as usize;
        self.head.get_mut(index).unwrap_or_else(|| {
            &mut self.chunks[(index - MAX_HEAD_LENGTH) / CHUNK_LENGTH][index % CHUNK_LENGTH]
        })
    }
}
