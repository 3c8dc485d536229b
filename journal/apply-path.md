# From a committed entry to its published events

**Problem.** Applying a request has a budget of 250 ns on each replica and took 420 to 500 ([order-pool.md](order-pool.md)).

**Result: about a fifth less time, and the budget is still missed.** A temporary patch timed each slice of three real nodes, without
the slices that were preempted. The old and the new binary ran `throughput` at the same time, on a host with a load of 25 to 75 on 32
cores. So only the ratios mean anything; nothing was timed on a quiet host.

| Requests/s | Before, ns per request and replica | After |
|---|---|---|
| 300,000 | 659, 659, 648 | 509, 535, 508 |
| 120,000 | 569 | 468 |
| 30,000 | 1,432, 961 | 1,140, 766 |

Callgrind gives these counts for the whole applier process in `cargo bench -p lotus-sim --bench iteration`. Both tables include the fixed log record.

| Per request and replica | `steady` | `open` | `burst` |
|---|---|---|---|
| Instructions | 3,112 to 3,016 | 2,375 to 2,374 | 2,185 to 2,128 |
| First-level misses on code | 168 to 120 | 49 to 35 | 23 to 14 |
| First-level misses on data | 79 to 62 | 34 to 30 | 23 to 22 |

## Each change

Figures for a function are `perf` samples per request from one run each. The host's load alone moves them by a tenth or more.

| Change | Effect |
|---|---|
| A report is written once, into its ring slot. Copying it had read fields that were just stored one by one, which waits for all earlier stores. | `publish_events` 123 to 67 ns, of which about 8 moved to the leader's encoder |
| A member's action has its own call to the owner, and is not copied | 108 to 102 ns, within the noise |
| Prefetching runs in rounds between the requests, and follows makers and emptied levels | matching 26 to 9 ns; for the total see below |
| The applier borrows entries instead of cloning them | 6 ns, but the entry's own cache miss remains |
| A feed queue slot has 80 bytes and is prefetched, and the replicas share one staging buffer | no measurable gain: 16 to 19 ns, then 12 to 16. A drop copy now costs an allocation. |
| A record is decoded in place, and its tail has a length, so that the look-ahead skips it | `apply_entries` 80 to 42 ns. A record with a tail grows by 4 bytes. Format 1 logs are replayed without prefetching. |
| A slice first prefetches its state and tables | 1,931 to 1,724 ns with 1 or 2 requests, 1,216 to 1,083 with 3 to 8, nothing above 64 |
| A standby without readers lets small entries wait up to 2 ms | `steady`: 3.5 requests per slice instead of 2.3, and 20% fewer first-level misses; `open`: 13.5 instead of 9.4, and 18% fewer. That comparison may include the previous row. On the loaded host entries were large anyway, and it gained nothing. |

## Prefetching uncommitted entries failed

`9727d2c` ran one round per activation on the entries in flight, so that even a lone request would find its memory loaded. That helped in
`cargo bench -p lotus-ledger`, where nothing runs between two entries. On real nodes the lines were gone by the next activation, and the
request then took every miss in sequence. `a00fba4` removes it. The variants alternated every 100 ms inside one process:

| Requests per slice | 1-2 | 3-8 | 9-64 | More |
|---|---|---|---|---|
| No prefetching | 2,800 | 1,930 | 1,435 | 930 |
| Continued across slices, with uncommitted entries | 2,649 | 1,509 | 1,060 | 537 |
| **Restarted in each slice** | 2,120 | 1,174 | 743 | 454 |

The host's load was 85. A quiet machine keeps more in its caches, but only the restart does not depend on that.

## What remains

- **Address translation.** A prefetched random line still takes 13 to 22 ns on this virtual machine, and the samples fall on the prefetch
  instruction, so it probably waits for the page walk. A request touches about 22 lines that are not in the first-level cache.
- **Instructions.** In `burst` about 580 prefetch, 600 change the book, 285 number and store the output, 210 admit and check, 165 decode and 105 send.
  No source line has more than 2%.
- **A slice** costs about 1 µs for cold code and tables.

**Wrong guesses.** Rounds of 2, 4, 8 and 16 requests take the same time, within 5%. Decoding twice instead of keeping decoded commands, and the
shorter report path, were expected to halve the instructions; the longer prefetch chains used up what they saved. Two more variants alternated
with the final code, which took 443, 495 and 477 ns in those runs: prefetching further towards the next best level gave 445, 485 and 488,
and non-temporal prefetches for the report ring 442, 506 and 485. Neither is kept.

**Not built.** A standby still stores full reports, and each event is copied to the feed queue. A 64-byte event from which both are derived
would save about two of the 22 lines, and needs a second layout for trades, replaces and labels.

On real nodes the standbys' batches gained nothing ([peer-datagrams.md](peer-datagrams.md)). They are in `7f16b4a`, and were removed.

## Which prefetches pay

A temporary benchmark switched between variants every 12,000 requests inside one process, on a busy EPYC host, so only the ratios mean anything. It
stored reports and feed messages in rings, and its replaces changed their ids. Figures are ns per request.

| Variant | 12 partitions of 333 books with 25 orders | 4 of 1,000 with 400 | One book of 2,000 | One of 37,000 |
|---|---|---|---|---|
| All prefetches | 478 | 518 | 324 | 201 |
| None | 1,179 | 1,273 | 239 | 263 |
| Only the bucket of the order id | 908 | 1,045 | 266 | 225 |
| Not the way to a new order's level, nor an emptied level's branch | 761 | 762 | 283 | 183 |
| Not an emptied level's branch | 534 | 553 | 322 | 206 |

So "prefetching takes a third of applying" is the wait for memory, moved; removing any stage costs more than it saves, except in one book. Each change by itself:

| Change | Gain | Kept |
|---|---|---|
| After 16 requests in one book, skip its levels, and everything if it has up to 4,096 orders | 18% with 2,000 orders, 6% with 37,000, nothing elsewhere | yes |
| Prefetch the id history's entry of a session that changes ids | 11 to 16% on 12 partitions, nothing elsewhere | yes |
| Rings of 64 slots in place of 32,768, as a bound on what their stores cost | 2 to 7% | no |
| Prefetch a removed order's extension and list, or a branch's parent | within the noise | no |

## Profiles of real nodes

`perf` samples per request on three nodes, from single runs on a busy host.

| Change | Gain | Kept |
|---|---|---|
| The applier passes no reference to a feed message, so it is written once | `send_events` 231 to 191 ns | yes |
| The feed thread reads a message in its queue slot, and prefetches 8 slots ahead | 141 to 118 ns | yes |
| A connection's first request, and one that a cancel has overtaken, only read the table of used ids | Three changes of a tree become one lookup. They took 2% of an overloaded scheduler's user time, and 1.5% with 60,000 sessions; not timed afterwards | yes |
| A firm's pending order lists are a vector in place of a tree | The insertion took 1% with 60,000 sessions, most of whose requests are their first in a partition; not timed afterwards | yes |
| Huge pages for the 120 MB that a node allocates faster than its heap thread populates them | prefetching 524 to 434 ns, and the whole node 1%, within the noise | no: [the long faults](heap.md) would return |

With 250,000 instruments and 5 million orders, prefetching takes 400 ns per request and replica in place of 170, and the rest of applying is unchanged.

## Prefetching without branches

Each step of a prefetch chain was one arm of a `match`, which depended on what the previous step had read. Now each kind of step has its own list and loop.
The figures of this section and the next are `perf` samples in ns per request on three one-thread nodes. Two binaries ran `throughput` at the same time on a busy Xeon host.

| Change | Before | After |
|---|---|---|
| One list for each kind of step | 422 | 395 |
| `OrderTerms::is_none` in place of `==`, which was a call | 19 | 0 |
| `Symbol` is aligned | 215 in `apply_request` | 202 |
| A call to a book returns its results through captured variables | 202 | 154 |
| An archive read starts at a recent append. Each snapshot had decompressed its file from the start, for one entry's term | 72 in that thread | 53 |

**Wrong guesses.** I expected a quarter from the lists, and got 6% for orders: most samples are on the prefetches themselves.
A fifth of `apply_request` was one load of a symbol that had been stored in pieces. Aligning the symbol only moved that stall to the result of `catch_unwind`, which is stored as a byte and loaded as a word.
Such a load waits for every earlier store, including those into the rings.

## The feed in batches

Each replica's feed thread encoded every message, although subscribers read a channel from one replica. A slice's messages are now one item of the queue, and stay unencoded until a read.
In three pairs of runs the feed threads took 258, 363 and 264 ns before, and 157, 258 and 215 after. The scheduler's share is unchanged: it allocates, but copies a fifth less.
The cost is that the first reader of a channel waits for up to `ring_capacity` messages to be encoded, about 1 ms.

## Compiler settings

| Build | CPU time per request in µs, default build first | Verdict |
|---|---|---|
| `target-cpu=x86-64-v3`, alternated on an EPYC virtual machine at 1 million/s | 7.7, 7.5, 4.1 against 6.2, 3.7, 4.4 | The host's speed changed by a factor of two between runs, so this shows nothing. Not adopted, because the binary would not start on older processors |
| That with fat LTO and one codegen unit, at the same time on a busy Xeon | 7.5, 7.7, 7.0 against 6.4, 7.3, 7.1 | Perhaps 5%, for a build of 15 minutes on that host instead of 5. Not adopted |

In the first series the commit before these changes took 8.7, 7.1 and 4.0 µs. So their gain for orders is below that machine's noise, and the goal of 3 µs is missed.
The counted path fell from about 20,900 instructions to 19,440, which includes changes to the gateway.

What remains is flat. At a p50 of 3 ms on the Xeon, the kernel has 40% of the samples, the ledger and books 16%, replication and the log 9%, and recording 4%. No instruction has 1%.
One thread carries 1 million/s at a p50 of 6 ms, but at 800,000/s and a deadline of 5 ms it refuses 15%: shorter turns have smaller batches, whose fixed costs use up the thread.

## Expiry

The end of a day took each of its cache misses in sequence. An iteration over levels now prefetches the children of each branch that it enters, and a batch of expiries prefetches its removals first.
A temporary benchmark expired 2 million orders, alternately with and without that, on a busy Xeon.

| Books | Before, ns per order | After |
|---|---|---|
| 400 | 1,024, 988, 981 | 623, 595, 581 |
| 100,000 | 1,368, 1,286, 1,354 | 936, 890, 888 |

## Standbys' batches, a second time

A temporary patch timed each slice of real nodes by role. On an idle 32-core EPYC host, before this change, in ns per feed message:

| Load | Messages per slice | Leader | Standby |
|---|---|---|---|
| `open`, 16 nodes | 4 to 5 | 2,340 to 2,510 | 1,730 to 1,900 |
| 1 million/s from 60,000 sessions | 20 to 31 | 1,180 to 1,320 | 990 to 1,110 |
| 3 million/s from 48 sessions | 100 to 180 | 710 to 820 | 600 to 720 |
| 1 million/s on one thread | 100 to 300 | 500 to 650 | 430 to 590 |

The earlier batches waited 2 ms, which added one request to a slice. These wait for up to 16 ms. The host's speed varied between runs by more than any gain, so the figure is the standby's time as a share of the leader's in the same run. Each cell has three alternated runs.

| Load | At once | Batches of 16 KiB |
|---|---|---|
| `open` | 0.74, 0.76, 0.73 | 0.49, 0.57, 0.53 |
| 1 million/s from 60,000 sessions | 0.84, 0.84, 0.85 | 0.78, 0.80, 0.77 |
| 3 million/s | 0.88, 0.84, 0.88 | 0.86, 0.87, 0.88 |

**Wrong guess:** that a long batch would bring a standby near the floor's 200 ns. With 145 messages in a slice in place of 25, it saves 7%. What remains are the misses of each request's own order, level and session.

**Long batches failed under overload.** In the simulator, whose reductions have no cache, a saturated thread answered 17% fewer requests on time than its test demands with batches of 64 KiB, and 8% fewer than without batches with 4 KiB.
Admission takes the time between two batches for capacity. Suspending the batches for a second after a lag of 4 ms did not help once the gateway limited its orders as a whole, because the lag then never arose.

In the last version a batch has 8 KiB, and waits only if at least 12 commits have filled the previous one. So only small slices are merged, and the overload tests count exactly what they did before.
That rule alternated with none every 268 ms inside three nodes on a busy host, at 4 messages per slice:

| | At once | In batches |
|---|---|---|
| Standby | 1,696, 1,704, 1,645 | 1,377, 1,395, 1,315 |
| Leader | 2,330, 2,387, 2,313 | 2,488, 2,537, 2,476 |

A standby saves 19%. **The leader pays 7%,** presumably because the standbys no longer keep the shared code in the cache, so the three replicas together save 8%. No change of the latency is shown.

**Not kept.** With it, `moves_nothing_at_twice_the_load_that_the_network_carries` accepted 11,888 orders in place of 18,935, and failed. Why the time at which a standby applies changes the throughput of a congested network was not found.
About 2% of a shard's time is not worth that. The commit "Apply a busy standby's entries in batches" has the code and its tests, and "Remove the standbys' batches" removes it.

## Misses outside the prefetch chains

`perf` samples by source line showed three more loads that wait for memory.

| Change | Gain by itself |
|---|---|
| The log's encoder prefetches the slots of an entry's senders. That load had 70% of the compression's samples | 597, 623, 621 samples to 474, 463, 451, at 1 million/s from 60,000 sessions; nothing with 48 sessions |
| The traded value of firms without a credit limit is in a hash table, and not in a tree | From 18% of the look-ahead's samples to 9%, under that load. The two figures are from different hosts and builds |
| A removal prefetches the list of a session whose newest order it removes. That load had 15% of the samples of `start_action` with quiet sessions | Not timed afterwards |

**The fixes after 0.4.0 do not explain a slower run at 3 million/s.** In a profile of one-thread nodes, the leader's copy of each entry into machine memory had 0.2% of the shards' samples, and the traded value 0.6% before this change.
Three runs of one build on one host had a p99 of 5.2 ms, and twice over 1% of refusals.

**Fat LTO with one codegen unit** ran beside the default build three times, on the same four CPUs. The shards' user time was 511, 553 and 592 ms per second, against 580, 573 and 587. Its last compiler process runs on one thread
for over 8 minutes, where the whole default build takes 2.4 on 32 cores. Not adopted.

### What stands in the way

- **3 µs per request.** The best runs took 3.7 and 3.8. A one-thread node at that rate is never idle, so the three shards alone are 3 µs, and a saving only makes their batches smaller. They have 86% of the samples, the feed threads 5%, the archives 5% and recorded output 2%.
  Applying takes 1.4 µs on the three replicas together, at 100 to 300 messages per slice. The goal needs shards that wait for larger batches than their load forces, which costs latency.
- **Quiet sessions.** With 60,000 sessions a standby takes 950 ns per message even in long slices, against 450 to 650 with 48. A session's first request in a partition takes about ten dependent misses, in five tables. None of them has over 1% of a shard's time, and the four that are keyed by firm cannot be prefetched before the session's record has arrived.
