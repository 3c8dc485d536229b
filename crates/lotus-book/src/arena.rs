//! Slot storage with stable indexes that grows one chunk at a time.
//!
//! A growing `Vec` copies all its elements at once. An arena copies less than one chunk, and only
//! its first chunk starts small, so a book of a few orders takes a few hundred bytes.

use std::ops::{Index, IndexMut};

/// The absent index.
pub const NIL: u32 = u32::MAX;
/// Indexes stay below this, which leaves the top bit to callers as a tag.
pub const INDEX_LIMIT: u32 = 1 << 31;
const CHUNK_LENGTH: usize = 64;

/// A value that lends one of its fields to the free list while its slot is vacant.
pub trait Slot {
    fn get_free_link(&mut self) -> &mut u32;
}

pub struct Arena<T> {
    chunks: Vec<Vec<T>>,
    slot_count: u32,
    free_head: u32,
}

impl<T: Slot> Arena<T> {
    pub fn new() -> Self {
        Self { chunks: Vec::new(), slot_count: 0, free_head: NIL }
    }

    /// Returns the number of slots, occupied or vacant.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count as usize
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
        let chunk_index = index as usize / CHUNK_LENGTH;
        if chunk_index == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(if index == 0 { 1 } else { CHUNK_LENGTH }));
        }
        let chunk = &mut self.chunks[chunk_index];
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(chunk.len().div_ceil(2).min(CHUNK_LENGTH - chunk.len()));
        }
        chunk.push(value);
        self.slot_count += 1;
        index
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
