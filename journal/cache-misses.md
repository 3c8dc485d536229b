# Cache misses on the order path

## Problem

A node's profile was flat, and its largest items were dependent loads: the session table (5 to 9%), the book's index,
and two B-trees of pending replaces. The machines have no hardware counters, so that is inferred from where samples fall.

## Changes

1. Session records sit inline in an open-addressed table: one miss instead of three.
2. Pending replaces are in hash tables.
3. A gateway sends one frame per partition and turn, not one per request, and a session's timer visits only its active partitions.
4. The book's index has one-cache-line buckets, split one at a time by linear hashing.
5. A replica decodes 16 commands ahead and prefetches their sessions and books in three stages.

## Measurements

These five and [the heap](heap.md) were timed **together**, along with the new order types in the book: `e24df29` against
`f10bdf3`, three alternating runs on a noisy host.

| Refused | Before | After |
|---|---|---|
| `open` | 79,067, 102,340, 125,840 | 22,610, 25,841, 116,356 |
| `throughput`, 9 nodes, 1 million/s for 3 s | 273,658, 509,983, 761,083 | 148,465, 166,519, 170,615 |
| `hot`, 6 nodes, 600,000/s for 3 s | 175,335, 190,225, 561,515 | 39,892, 40,033, 110,682 |

Only two have figures of their own.

- The book, with the new index and the new order types: shallow 54 to 52 ns per operation, deep 135 to 118.
- Prefetching **costs** 40 to 50 ns on a single book, even a deep one: 92 and 167 ns. The guess that a deep book waits for
  memory was wrong. It is kept for the real case of hundreds of books per node, on weak evidence: in single runs of `open`
  the peak's p50 was 5.8 ms without prefetching books, 4.6 with the book's own fields only, and 5.0 to 5.7 with all stages.
  A later comparison showed that they pay ([request-path.md](request-path.md)).

## A bug

The first version of change 3 emptied its batch inside the closure that writes the frame. That closure does not run when the
link is down, so the batch went out on the next stream, beside the copies that the sessions resent: requests were journaled
twice. The 400 seeds of the test suite passed; one in 3,000 failed. `8b9f031` fixes it, and a scripted test now covers it.

## What is left

On the leader of a hot instrument, `postcard` is about a quarter of the time outside the kernel, and `memmove` a tenth,
probably because several hot structs exceed 128 bytes. A quiet session's request costs two moves in the timer tree and a cold
timer activation, about 4% of a node.
