//! The journal's share of the order path does not allocate.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use lotus_journal::*;

use crate::node::*;

thread_local!(static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) });

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.with(|count| count.update(|count| count + 1));
        // SAFETY: the caller's contract is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract is the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn allocates_only_for_the_first_append_of_a_group() {
    let mut node = Node::with_disk(&create_disk());

    for entry in create_entries(1..=20, 1) {
        // Each iteration's turn also handles the previous write's completion.
        let old_count = ALLOCATION_COUNT.get();
        node.journal.append(GROUP, Some(HardState::default()), std::slice::from_ref(&entry));
        while node.runtime.run_turn() {}
        assert_eq!(ALLOCATION_COUNT.get() > old_count, entry.index == 1, "entry {}", entry.index);
        node.run_turn(WRITE_LATENCY);
        assert!(node.advance_time(WRITE_LATENCY));
    }
}
