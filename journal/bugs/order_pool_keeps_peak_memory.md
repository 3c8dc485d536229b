# A drained book returns no memory

Status: open

- **Found by** the review of the [loosened checks](../loosened-checks.md).
- **Symptom.** A book that has had 37,000 orders keeps their memory with one order left. Release 0.1.0 kept under 32 KiB.
- **Cause.** The books of a partition share [one pool](../order-pool.md), whose slots never move. Other books reuse them.
- **No fix was built.** It needs a compaction that moves live orders in bounded steps, and hash indexes that shrink. Freeing only empty chunks would not do: one order
  keeps 32 KiB of slots, and one free list runs through all chunks. Resetting an empty pool would never help a partition with a good-till-cancel order.
  Copying the live orders into a new pool at the end of a day would be simple, because books and outcomes do not depend on slots. But [the heap](../heap.md) returns nothing to the system, so a node's memory
  would not fall. A heap that did would pay the page faults of that entry at every open.
- **Test.** `known_issue_order_pool_keeps_peak_memory` in `crates/lotus-book/tests/memory.rs` is the test that 0.1.0 passed.
