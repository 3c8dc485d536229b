# Why drains and restarts missed deadlines

## Problem

Under `steady`, a drain missed 10% of its worst second and a rolling restart 7%. In the simulator both miss nothing, so the cause
was a cost that it does not model. A profile of 6 nodes with 18,000 sessions, by thread and by 100 ms, showed four. The host was too
busy for latencies, so the figures are CPU time from single runs.

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| Each layout change made every node rewrite and sync all control records, which include every login | 40 to 70 ms on the write threads, at each of a dozen changes | Small changes go to `recent-state` | at most 18 ms in any 100 ms, the copied replicas included |
| 3,000 sessions moved in 0.6 s | The other schedulers went from 55% to 80% busy | A move takes up to 4 s | no visible step |
| A stopping node woke every subscriber in each iteration | Its scheduler was 99% busy while it still led | It wakes them once | not profiled again |
| A new replica used up the [populated memory](heap.md), so the scheduler took huge page faults | 8, 15, 51 and 65 ms per drain | A large heap is populated 32 MiB ahead instead of 8 | 0 and 9 ms with a constant 32 MiB, for 70 MB more |

**Wrong guesses:** the hand-over, which took 1.2 to 1.6 ms in the logs; and attaching everywhere, which was a small part of a
move beside the kernel's work on sockets.

One file per record would also have avoided the rewrite, but then no set of records is replaced atomically. `recent-state` names the
version of the `state` that it extends, so an outdated one is ignored.

## Clients without the libraries

`scripts/bench-clients`, one run on a busy host, whose own stalls reached 150 ms. The longest time without an accepted order, in ms:

| Gateway | Python library | Minimal version 1 client | Stock QuickFIX |
|---|---|---|---|
| stops | 133 | 147 | 1,076 |
| is killed | 37 | 40 | 96 |
| is paused | 32 | 244 | 4,075 |

QuickFIX reconnects once a second and finds a pause by heartbeats of at least a second. The venue can shorten neither.
