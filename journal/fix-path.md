# The cost of a FIX request

## Problem

Three nodes refused 23% of 1 million FIX requests/s. Under `callgrind`, a FIX request cost its gateway 20,000 instructions, against 1,700 for a native one, and each replica 3,300 more
for its labels. In a `perf` profile, 14% of the schedulers' time was in `memmove`, most of it for the trees of the orders' labels.

## Changes

Instructions for one FIX message in a release build of `cargo bench -p lotus-sim --bench iteration`, with a temporary load of 24 FIX sessions on three nodes: 30,000 messages before and 6,000 after. Each row is the function that its change affects.

| Change | Before | After |
|---|---|---|
| A value is formatted into the message instead of a buffer, and a constant tag is one store | 3,950 | 2,420 |
| The header and the fields of a plain order skip the table of unsupported fields | 1,330 | 300 |
| The check for renumbered copies keeps the two ids instead of their BLAKE3 hashes, of which one was usually that of the empty string | 700 | 60 |
| `SendingTime` is parsed once, and the CompIDs are compared as bytes | 1,270 | 640 |
| The trees hold a pointer to each label instead of its 170 bytes; for each replica | 1,560 | 1,430 |
| Short varints and empty strings are encoded without `memcpy`; for the log, the recording and the stream together | 3,560 | 3,410 |

The gateway's total fell by a fifth. The trees gain mainly in cache misses, which this count omits. The Rust client shares the writer and the parser.

**No gain:** finding delimiters eight bytes at a time gave 1,700 instructions for a message against 1,630, because most values are shorter than a word. It was removed.

On three nodes, one run each of 3 s: 500,000 requests/s had a p99 of 4.8 ms with 0.1% refused, and 1 million/s had 11% refused. An earlier commit on another host had refused 1.3 and 23%; the two were not alternated.

At 1 million/s the gateways then read their sockets 7 to 13 ms late. A label was encoded by `serde` five times and decoded five times, at 700 to 900 instructions each.

## The opening second

The goal is a p99 of 5 ms for `lotus bench --scenario open --protocol fix`. Release 0.4.0 refused 8 to 19% of that run, with 11.1 cores in user code against 6.6 for the native protocol.

**The guess that encoding dominated was wrong.** In a `perf` profile, half of the difference was on the three replicas, and most samples fell on loads: the trees of the labels and of the
recent orders, `malloc` taking cold blocks, and the state of a quiet session, which spans about 30 cache lines.

Each row includes those above it. The figures are samples in user code, in µs per request, from three alternating runs on a busy host:
three one-thread nodes, 11,000 sessions, 40,000 requests/s, `order_deadline=200ms` so that none is refused, and a build without cross-crate LTO. Only the ratios mean anything.

| Commit | Change | Shards | Load generator |
|---|---|---|---|
| `a59433a4` | Before | 30.9, 31.4, 32.3 | 7.4, 7.4, 8.0 |
| `dd121bc7` | A replica copies a label's bytes from the log into its table, the ring, the recording and the stream. Live labels are slots behind the books' `HashIndex`, and recent orders a `SessionMap`. The look-ahead prefetches both | 28.5, 26.9, 28.4 | 7.6, 7.3, 7.7 |
| `07a0dcf1` | Delimiters are found 64 bytes at a time, and every tag is indexed. A message is written at its destination, with eight digits at once. A session's state is prefetched, and its first label and event are inline. The client finds a request without a search | 27.0, 27.3, 27.7 | 6.5, 6.8, 7.1 |
| `1a52658f` | A report takes the allocation of the one that it displaces in the ring. Plain labels are decoded without `serde`. The labels in flight are a queue | 26.0, 27.8, 25.7 | 6.3, 6.4, 6.1 |
| `a59433a4` | The native protocol | 17.8, 18.9, 17.6 | 4.2, 4.5, 4.3 |

So the shards' extra time for FIX fell from 13.4 to 8.4 µs, and the client's from 3.3 to 1.9. The second and third steps are within the noise on the shards.
Two later changes were not timed: the oldest request's number is kept beside its id, and the key of a name starts no CRC digest. Each had 0.3 to 0.5% of the samples.

No stored or sent byte changed. A label's slot has 128 bytes and is never freed, like those of the books.

**A bug.** The first reuse of the ring's allocations put the old labels into the new report, for the ledger to overwrite. The report of a trade break brings its own, and lost them.
The QuickFIX tests of breaks showed it. The spare allocation is now a separate argument.

### The goal is missed

On an otherwise idle 32-core EPYC virtual machine, `1b47f234` alternated with `62686efa`. Its host was busy: the native open had a p99 of 6.4 ms in two runs and refused 2% in the third, where it usually takes 3.7.

| | Before | After | Native |
|---|---|---|---|
| Refused, with the nodes' metrics sampled | 22, 25, 28% | 14, 10, 22% | 0.03, 2.3, 0.03% |
| Steal time in those runs | 0.1, 0.2, 1.8% | 0.1, 0.0, 0.4% | 0.1, 4.2, 0.8% |
| Cores in user code at the peak | 10.0, 9.3, 9.7 | 9.8, 9.2, 8.9 | 6.9, 7.1, 7.0 |
| Cores in the kernel | 6.3, 6.7, 6.4 | 6.7, 6.7, 6.5 | 9.5, 8.4, 8.9 |
| An iteration's p99, ms | 1.8, 1.8, 2.1 | 1.8, 1.5, 1.8 | 0.6, 0.8, 0.8 |
| Refused, without sampling | 32, 14, 28% | 24, 25, 28% | |
| Steal time in those runs | 4.2, 0.0, 0.9% | 1.7, 1.2, 6.0% | |

**What stands in the way.** The native open already keeps all 16 shards busy. More user time must come out of the kernel's, through longer iterations, and that stops at about 6.5 cores, largely TCP:
the 120,000 requests of quiet sessions each have their own packets. FIX needs over 9 cores of the remaining 9.5, so its iterations are 2.5 times as long, and a request's hops then exceed the 5 ms deadline.
It would have to lose about half of its remaining extra time, or the common path as much.

That time is flat. Of a shard's user time, the replicas' labels have about 13%, much of it cache misses. Reading a request has 6%, writing a report 3%, and polling the session 2%. No function of FIX has over 3.3%.

**Not built.**

- *Reports from templates.* All writing is 3%, and a template must still format the ids, quantities and checksum.
- *A cheaper alias for a cancel's `ClOrdID`,* which costs each replica a BLAKE3 hash, a lookup and an entry, and *no id history for a FIX session without replaces.* Each is about 2%, and changes the rules.
- *Labels on another thread.* The ledger reads them to resolve a request, and they are in its snapshot.
