//! The journal's share of the order path does not allocate.

use lotus_journal::*;

use crate::node::*;

#[test]
fn allocates_only_for_the_first_append_of_a_group() {
    let mut node = Node::with_disk(&create_disk());

    for entry in create_entries(1..=20, 1) {
        // Each iteration's turn also handles the previous write's completion.
        let allocations = allocation_counter::measure(|| {
            node.journal.append(GROUP, Some(HardState::default()), std::slice::from_ref(&entry));
            while node.runtime.run_turn() {}
        });
        assert_eq!(allocations.count_total > 0, entry.index == 1, "entry {}", entry.index);
        node.run_turn(WRITE_LATENCY);
        assert!(node.advance_time(WRITE_LATENCY));
    }
}

/// The longest permitted copy of one activation is that of a log segment, 2 MiB.
#[test]
#[should_panic(expected = "bytes are copied without a yield")]
fn known_issue_long_loops_do_not_yield() {
    let node = Node::with_disk(&create_disk());
    let tail = Vec::from_iter((1..=2048).map(|index| create_entry(index, 1, 4096)));

    let allocations = allocation_counter::measure(|| {
        node.journal.append_checkpoint(GROUP, HardState::default(), LogPosition::default(), &tail);
    });

    let byte_count = allocations.bytes_current;
    assert!(byte_count <= 2 << 20, "{byte_count} bytes are copied without a yield");
}
