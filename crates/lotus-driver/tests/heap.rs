//! Has its own process, because it replaces the global allocator.

#![cfg(target_os = "linux")]

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use lotus_driver::Heap;

#[global_allocator]
static HEAP: Heap = Heap;

/// Reads the "present" bit of the page's entry; see proc_pid_pagemap(5).
fn is_resident(address: usize) -> bool {
    let mut entry = [0; 8];
    let offset = address / rustix::param::page_size() * entry.len();
    let page_map = std::fs::File::open("/proc/self/pagemap").unwrap();
    page_map.read_exact_at(&mut entry, offset as u64).unwrap();
    u64::from_ne_bytes(entry) >> 63 == 1
}

#[test]
fn populates_memory_beyond_the_newest_allocation() {
    let blocks: Vec<_> = (0..10_000).map(|_| vec![1_u8; 1000]).collect();
    let address = blocks.iter().map(|block| block.as_ptr().addr()).max().unwrap() + (6 << 20);
    assert!(!is_resident(address));

    Heap::start_populating().unwrap();

    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_resident(address) {
        assert!(Instant::now() < deadline, "address {address:#x} was not populated");
        std::thread::sleep(Duration::from_millis(5));
    }
}
