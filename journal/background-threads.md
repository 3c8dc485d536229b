# Where background threads run

## Problem

`hot` at 600,000/s had a p99 of 8.8 ms, and 2.7 ms with snapshots disabled. For about 110 ms of each snapshot, requests took 10 ms. No
activation on the scheduler exceeded 1.3 ms, but the slowest sync went from 1.2 to 5.6 ms.

## Guesses

The switches are in commit `703f7af`. The figures are the p99 of that load, from the runs that had no steal time.

| Guess | Change | p99, ms |
|---|---|---|
| The replaying thread preempts a scheduler | Keep it off every pinned CPU | 6.5, 6.6, 6.8 |
| 8 MiB of read-ahead fills the disk's queue | + `POSIX_FADV_RANDOM` | 5.2, 6.1, 6.2, 7.2, 7.8 |
| Any read of the archive does | + leave archives in the page cache | 6.2 |
| The thread delays the kernel worker that completes syncs | + a 20 ms scheduling slice, so that the worker preempts it | 4.1, 5.4 |
| The same | + **keep it off the disk's CPU** | **3.1, 3.3** |
| | The last, but with read-ahead | 3.4, 3.5 |

One CPU takes every interrupt of a single-queue disk and completes the direct writes of all nodes. It is never halted for long, which
is presumably why the kernel prefers it for a waking thread: in a virtual machine a halted CPU does not count as available.

## Decision

With `--cpu`, a node's other threads avoid its own CPU, the reserved ones, and the one that `/proc/softirqs` shows to complete disk
requests. Read-ahead stays off; its gain is small, and it costs nothing at a window of 100 KiB. The long slice was dropped: on a
contended host it would let a job hold an unpinned scheduler's CPU for 20 ms.

## Not the product's

Every few seconds one pinned process waits 70 to 100 ms for its CPU. The guests run the kernel's memory monitor, `kdamond`, whose CPU time
averages 85 ms in 5 s, so that is the likely cause. One sample of 30 s showed a burst every 5 s, but of only 13 to 29 ms, so it is not proven. On a generator it shows as one late burst, and on a node as a failover.

## The benchmark's own threads

A profile by CPU showed short-lived threads holding a scheduler's CPU for 4 to 6 ms, twice a second. They were the benchmark's status requests, and its unpinned
workers did the same. Each stall also made the scheduler sleep instead of poll for 200 ms, and with a 5 ms leader timeout it caused elections. I had blamed the
host for these. The coordinator, all workers, and `lotus admin`, `status` and `console` now avoid the pinned CPUs. With this and
[the heap's change](heap.md), a large sweep went from 14 and 18 leader changes to 8 with the heap's change alone, and to none with both (one run each).
