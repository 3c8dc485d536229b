//! Slot storage with stable indexes. It grows by one chunk at a time and never moves a value.

use lotus_types::{charge_bytes, prefetch};
use std::ops::{Index, IndexMut};

/// The absent index.
pub const NIL: u32 = u32::MAX;
/// Indexes stay below this, which leaves the top bit to callers as a tag.
pub const INDEX_LIMIT: u32 = 1 << 31;
const CHUNK_LENGTH: usize = 512;

/// A value that lends one of its fields to the free list while its slot is vacant.
pub trait Slot: Copy {
    fn get_free_link(&mut self) -> &mut u32;
}

pub struct Arena<T> {
    chunks: Vec<Box<[T; CHUNK_LENGTH]>>,
    slot_count: u32,
    free_head: u32,
}

impl<T: Slot> Arena<T> {
    pub fn new() -> Self {
        Self { chunks: Vec::new(), slot_count: 0, free_head: NIL }
    }

    /// Returns the number of slots, occupied or vacant.
    #[inline(always)]
    pub fn get_slot_count(&self) -> usize {
        self.slot_count as usize
    }

    /// Prefetches the slot `index`, unless it is [`NIL`] or tagged.
    #[inline(always)]
    pub fn prefetch_slot(&self, index: u32) {
        // Such an index stands for slot 0, which avoids an unpredictable branch.
        let index = index.cast_signed().max(0) as usize;
        if let Some(chunk) = self.chunks.get(index / CHUNK_LENGTH) {
            prefetch(&chunk[index % CHUNK_LENGTH]);
        }
    }

    #[inline(always)]
    pub fn prefetch_table(&self) {
        self.chunks.first().map(prefetch);
    }

    #[inline(always)]
    pub fn prefetch_vacant_slot(&self) {
        self.prefetch_slot(self.free_head.min(self.slot_count));
    }

    /// Stores `value` in the most recently vacated slot, which is the likeliest to be cached.
    #[inline(always)]
    pub fn insert(&mut self, value: T) -> u32 {
        let mut index = self.free_head;
        if index == NIL {
            index = self.slot_count;
            if (index as usize).is_multiple_of(CHUNK_LENGTH) {
                self.append_chunk(value);
            }
            self.slot_count += 1;
        } else {
            self.free_head = *self[index].get_free_link();
        }
        self.prefetch_vacant_slot();
        self[index] = value;
        index
    }

    /// Vacates the occupied slot `index`.
    #[inline(always)]
    pub fn remove(&mut self, index: u32) {
        *self[index].get_free_link() = self.free_head;
        self.free_head = index;
    }

    #[cold]
    fn append_chunk(&mut self, filler: T) {
        let slot_count = self.slot_count;
        assert!(slot_count < INDEX_LIMIT - CHUNK_LENGTH as u32, "arena is full at {slot_count}");
        charge_bytes(size_of::<[T; CHUNK_LENGTH]>());
        self.chunks.extend(vec![filler; CHUNK_LENGTH].try_into().ok());
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}
