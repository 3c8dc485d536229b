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

/// Returns the `VmFlags` of the mapping that contains `address`; see proc_pid_smaps(5).
fn read_mapping_flags(address: usize) -> String {
    let contains_address = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        let [start, end] = [start, end].map(|text| usize::from_str_radix(text, 16).ok());
        Some((start?..end?).contains(&address))
    };
    let text = std::fs::read_to_string("/proc/self/smaps").unwrap();
    let mut lines = text.lines().skip_while(|line| contains_address(line) != Some(true));
    lines.find_map(|line| line.strip_prefix("VmFlags:")).unwrap().to_owned()
}

#[test]
fn populates_memory_beyond_the_newest_allocation_and_advises_no_new_arena_as_huge() {
    let blocks: Vec<_> = (0..10_000).map(|_| vec![1_u8; 1000]).collect();
    let address = blocks.iter().map(|block| block.as_ptr().addr()).max().unwrap() + (6 << 20);
    assert!(!is_resident(address));

    Heap::start_populating().unwrap();

    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_resident(address) {
        assert!(Instant::now() < deadline, "address {address:#x} was not populated");
        std::thread::sleep(Duration::from_millis(5));
    }
    let beyond_first_arena = Vec::<u8>::with_capacity(1 << 30);
    let flags = read_mapping_flags(beyond_first_arena.as_ptr().addr() + (1 << 29));
    assert!(!flags.contains(" hg"), "the new arena has the flags{flags}");
}
