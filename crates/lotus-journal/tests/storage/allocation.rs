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
