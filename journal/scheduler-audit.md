# An audit of the scheduler thread

## Problem

The simulator sees only loops that charge reductions, and the list of long loops had been written from memory. Five of its entries did not yield.

## Decisions

| Loop | Bound | Rejected |
|---|---|---|
| A supervisor's children | Passes over a range of keys, which yield only after 16 children. A parent finishes the pass of a supervisor that has exited. | Yielding after any child: a replica must have stopped when `stop_child` returns, and small groups rely on restarting together. |
| The records that a node missed | A job inserts them into a copy of the state, which then replaces it. | Inserting in slices: a prefix is not a state that ever existed. |
| The log that a rebuild or backup captures | Steps of 8,192 entries. | Rebuilding from a prefix: it would miss a later skip record. |
| The phases of instruments | A slice of partitions in each admin step. | |
| Ready sockets | One poll of 1,024 events. After a full one, input keeps its older date, and peers are read without an event. | |

## Found by reading

- A wrong guess: an uncross's check of offers seemed to charge nothing. Its new test passed without the fix, because the book's iterator charges.
- A FIX session answered up to 8,192 requests in doubt at once, and a resend had no limit in bytes.
- A cancel's chain of up to 1,024 earlier ids, and the labels of FIX orders, charged nothing.
- An attach freed all exempt orders of its session, and one batch of reference data could revoke tens of thousands of sessions.

## Found by measuring

A temporary build read the thread's CPU clock around each activation, in `lotus bench --heavy-member` with a deadline of 500 ms.

- A repeated kill switch added an expiry to the sequencer's barriers each time. Growing that queue took activations of 26 and 49 ms.
- Beside a flood of cancels a node grew by 8 MB a second, to 730 and 800 MB. The gateway recycled request queues of any capacity. Runs of 6 s had not shown it.
  After 25 s the largest node now has about 285 MB instead of 525.
- Each refusal that overtook earlier requests shifted the session's queue.

Isolated activations of 4 to 12 ms remain, in any process and with any count of reductions. Where they were traced, they were the first
write to a [huge page](heap.md) that was not yet populated.
