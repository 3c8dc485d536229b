# The cost of a quote entry

## Problem

`quotes` refused 91 to 96% of 2 million entries/s on 250,000 instruments ([mass-quotes.md](mass-quotes.md)). A profile gave an entry about 1,000 ns on each replica, and the first quote of an instrument about 5 µs more.

The benchmark had been changed to enter the first quotes before the load. That is undone: at a real open they arrive with everything else.

## Method

Two release binaries ran at the same time on a busy Xeon host, each with `--scenario quotes --nodes 3 --instruments 100000 --rate 400000 --sessions 48 --set threads=1`.
Figures are `perf` samples in ns per entry on all three nodes, from one run, so differences below a tenth mean nothing.

| Change | Before | After |
|---|---|---|
| [Prefetching without branches](apply-path.md#prefetching-without-branches), which skips the level index for a quote that is alone on its side | 869 | 567 |
| A level that is created in an empty ladder stays out of that index, and a replace that keeps its id stays in the order index | 616 | 473 |
| The entries are one byte string in frames and in the log, not five varints each | 161 | under 20 |
| Both sides are replaced in one call to the book, which finds each quote once. Anything unusual falls back to the general path | 1,330 | 970 |
| The symbol table has one prefetched cache line for each lookup. It also replaces the leader's cache of 768 symbols | 117 | 57 |
| [The feed gets batches, and encodes only what is read](apply-path.md#the-feed-in-batches) | 470 | 290 |
| **All threads** | **4,096** | **2,931** |

The last figure includes the first quotes, and the first does not.

## Owners start at a steady pace

Starting an owner looks up the instrument's name, and inserts the process into the registry and into its supervisor, which are trees that are not in the cache. An open would start 750,000 of them within seconds.

| Option | Judgment |
|---|---|
| Start every owner at its listing | Doubles the memory of an idle instrument, which must stay near 1 KB |
| Start none for quotes | A traded instrument would have no process, and the console and `crash` would not find it |
| A process without a name or a child specification | A second kind of process in the runtime, which still allocates 600 bytes on the request's path |
| **Queue the start** | Chosen. A partition starts 400 each second, and one at once if a request must wait in its mailbox. Until then the applier writes the book, as it did for an empty one |

## Result, and why the goal is still missed

These changes ran once in each form on a 32-vCPU EPYC virtual machine: `--scenario quotes --nodes 6 --instruments 250000 --rate 2000000 --seconds 6`. Neither run had a violation.

| Load | Refused | p50 | Steal |
|---|---|---|---|
| As the goal states it: 1.6 million entries/s, and 400,000 orders/s from 60,000 sessions | 75%, where it was 91 to 96% | miss | 0.1% |
| `--sessions 48`: 2 million entries/s and no orders | 16% | 5.2 ms | 12% |

So the orders cause most of the refusals. Each needs its own read and send on a member's socket, and their rate is twice that of `sustained`, which already keeps a node's three threads about 90% busy.
In the first run 97% of the refusals were `DeadlineExpired`. A mass quote never waits, so it is refused whenever a saturated node is late.
That is inferred from the two runs and from the profile of `sustained`; this case was not profiled at its full rate. The second run had too much steal time to show whether quotes alone meet 5 ms.

## An entry against two replaces

Two clusters of three one-thread nodes ran at the same time on the busy Xeon. One got 200,000 entries/s on 4,000 instruments, and the other a script with such changes as 400,000 replaces/s, in bursts of 500.

| CPU time in µs | Three runs |
|---|---|
| An entry | 4.8, 6.0, 5.8 |
| A replace | 4.5, 5.5, 4.9 |
| An entry as a share of two replaces | 0.54, 0.55, 0.58 |

That still misses one half. Replaces have become cheaper too, and at this low rate an entry bears more of the nodes' fixed costs than in the table above. The earlier rate of 500,000 entries/s was not repeated.
