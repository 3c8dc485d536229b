# The cost of each event in a long command

## Problem

Canceling a million orders took 135 ns each in the ledger alone, but blocked the partition for 0.5 s. The target is 0.3 µs per event.

## Measurements

`perf` on the three scheduler threads during `--heavy-member mass-cancel`, beside 12,000 requests/s on a busy host. Each figure is the range over
the three nodes of one run, in ns per order. The kernel's share includes the other traffic, and two reads of the CPU clock for each activation.

| Cause | Change | Before | After |
|---|---|---|---|
| The selection removed and inserted a tree entry for each order | The current run stays outside the tree | about 40 | 0 |
| Waiting for memory in `take_order` | Prefetch six orders ahead, one at a time | 63 to 85 | 63 to 68 |
| The same | Prefetch twelve at a time | 63 to 68 | 22 to 52 |
| The kernel, because each slice of about 50 µs had its own iteration | Four slices in each turn | 195 to 308 | 95 to 138 |
| The whole thread | | 574 to 880 | 291 to 436 |

The wrong guess was that the prefetches came too late. The samples were on the prefetch instruction for the index bucket itself, which
probably waits for its page walk. Walks overlap only when they are issued together.

Four slices in a turn delay the node's other partitions more. A first version did that for every unfinished command, and a test of a mass
cancel of 2,000 orders caught it. It would also have lengthened every turn of an opening auction, so it now starts after 64 slices.
