# Output is recorded in indexed chunks

## Problem

Every old report, trade and feed message was [recomputed from the log](history-by-replay.md), so a read cost the partition's whole day, however small its answer. With 48 million requests
in one partition, a quiet session's login took 20 s, a trace 34 s and one firm's trade file 35 s.

The budget for recording was 300 ns of CPU per request on all nodes, and as much disk as the log.

## Design

[Storage](../docs/internals/storage.md#recorded-output) describes it. Each query first asks the chunks, checks that what it has found is consecutive, and otherwise replays the log as before.
The replay therefore remains as the way to read a gap and to fill it, and the simulator compares the two after every run.

| Question | Options | Choice |
|---|---|---|
| What is stored? | The events, or an index that only directs the replay | The events. A directed replay still loads a snapshot and executes up to 64 MiB of log for each report that it needs |
| Who records? | One replica, or all | All. Members, subscribers and operators read from different replicas, so one recorder would need forwarding for each kind of read, and would take the day with it when it fails |
| Which thread encodes? | The applier copies each record and a job encodes it, or the applier encodes | The applier. A report and its feed message are about 200 bytes in memory, and encoding writes a fifth of that |
| How is a report found? | A chain through `previous_position`, reports sorted by session, a Bloom filter, or hashed keys with block numbers | Hashed keys, at 3 bytes for each key and block. A chain can only be read backwards, sorting needs a second pass, and a filter selects a whole chunk where a key selects 8 KiB |
| Are trades a separate run? | A second copy, or keys | Keys. They select the blocks that have a trade, of any firm or of one |
| How is ITCH stored? | As messages, or not at all | Not at all. Creating each message would cost every replica two lookups per event. A reader continues from the identifiers of one replay, and replays again only across a listing, a phase of the market or a break, which the chunk marks |
| What does a generation void? | The chunks after its fork, or all | All. The ledger does not know the fork's entry in every case, and both a generation and a skip record are rare |

The first two rows were decided by arithmetic; the alternatives were not built.

## Measurements

`crates/lotus-bench/examples/history_reads.rs`, with three nodes and one partition on an idle EPYC host. Ranges are of three runs.

| Read | Replay, 5 million requests | Chunks, 5 million | Chunks, 50 million |
|---|---|---|---|
| A quiet session's login without a position | 2.1 s | 3 to 4 ms | 12 ms |
| 100 of those at once | 5.2 s | 0.14 to 0.16 s | 0.29 s |
| `trace` | 7.5 s | 20 ms | 67 ms |
| One firm's trade file, 2,600 rows | 5.6 s | 0.11 to 0.15 s | 0.17 s |
| The venue's trade file | 6.5 s | 1.2 to 1.4 s for 182,000 rows | 11.3 s for 1.9 million |
| A busy firm's drop copy, per second | 0.12 million | 1.2 to 1.6 million | 1.9 million |
| The native feed, per second | 0.14 million | 2.4 to 2.8 million | 2.9 million |
| ITCH, per second | not finished | 2.9 to 3.3 million | 4.0 million |

A read still opens every chunk of its range, which is why the first rows grow a little with the day.

Two rows missed their goals, and neither because of the chunks. The figures are single runs with 50 million requests on an idle EPYC host.

| Read | Cause, by `perf` | Change | Before | After | Goal |
|---|---|---|---|---|---|
| The venue's trade file | Writing and parsing JSON took three times as long as finding the trades | Pages are `postcard` if the command and the node have the same release. The next page is fetched while the last is written | 11.3 s | 2.2 s | 5 s |
| The native feed | The blocking subscriber read the clock five times for each message, a third of its time | One reading, if an event is queued and no timer is due | 2.9 million/s | 6.0 million/s | 3 million/s |

On a busy host with 12 million requests, where both builds already fetched ahead, the encoding alone took the trade file from 3.2 to 0.73 s.

## Cost

| | Log | Chunks |
|---|---|---|
| Three busy sessions, with LZ4 | 43 bytes per request | 23 bytes |
| `steady` at a tenth of its sessions, with LZ4 | 43 | 32, of which the index is 5.7 |
| The same without LZ4, computed from the blocks' lengths | 43 | 37 |

The first version compressed every block with LZ4, and its job alone took 311 to 336 ns per request on three nodes. I had expected LZ4 to cost about 35 ns per replica. A profile gave it 80, three quarters of the job,
for 16% of the blocks' bytes: the differences have already removed what repeats. Only blocks with FIX labels, which are text, still use it.

The applier's share was within the noise of that benchmark, whose scheduler threads took 6.6 to 7.7 µs per request without recording and 7.1 to 8.3 µs with it.
The simulator's instruction budget rose by 4,200 per request with recording. 
### A cheaper encoding

A profile then gave recording about 500 ns per request on three nodes: 390 on the appliers and 110 in the job. Above 2 million requests/s its 39 bytes were also half of what the disk wrote.
The figures are `perf` samples of single runs of `throughput`, with three one-thread nodes on four CPUs of a busy host, so differences below a tenth mean nothing.

| Change | Appliers, ns per request on three nodes | Bytes per request |
|---|---|---|
| Before | about 390 | 38.9 |
| The timestamp, firm and session get their own rare records; differences are per instrument; a feed message after its report takes 1 to 3 bytes; usual enumerations skip `postcard` | 388 | 30.5 |
| A slice's output is encoded in batches of 64, after a prefetch of all their slots | 181, and at most 45 for new sessions. That run was overloaded, so its slices were longer | the same |

The simulator's count fell to 20,700 instructions per request, and its budget is 22,000 again.

Three alternated runs at 220,000 requests/s, where slices are short, gave these figures in ns. The later build also had other changes.

| | Appliers | Job, without the kernel | Whole nodes |
|---|---|---|---|
| Before | 528, 533, 522 | 63, 63, 63 | 10,700, 11,100, 10,900 |
| After | 320, 314, 321 | 52, 58, 48 | 10,600, 10,600, 11,300 |

So recording costs a third less, which the whole nodes' noise hides. **It meets its 300 ns only with long slices.** Batches that span slices should close that gap, and need a queue of feed messages for each partition.

**The wrong guess** was that instructions cost the time. The first change removed most of them and gained nothing: half of the encoder's samples waited for its session and instrument slots, which
eleven other partitions and the kernel evict between two slices.

**Fewer recording replicas were not built.** Two of three would save a third. But leadership moves, and subscribers and operators read from any replica, so each move would replay that partition's day.

## End of day

The leader expired 128 orders every 5 ms, so five million needed over three minutes. A batch now has up to twice `commit_window`, 16,384 orders or 2,048 instruments, and a deep book gets several commands in it.
No order is accepted meanwhile, and a cancel waits for one batch. Over 200,000 orders in 4,000 instruments took 0.41 to 0.46 s, with a shorter pause and batches of half that size.

These are single runs of `history_reads` on an idle EPYC host, with all orders in one partition. The goal is 5 s.

| Resting orders | Instruments | Removal | End of day |
|---|---|---|---|
| 500,000 | 250,000 | one order after another | 2.0 s |
| 5 million | 4,000 | the same | 5.3 s on one host, 5.8 s on another |
| 5 million | 4,000 | after two passes of prefetches over each command's 128 orders | 4.7 s on the second |

The pause between batches was the first suspect, but applying a batch takes longer than it. The time is cache misses: the index bucket, the neighbours and the level of each order. The release has [the same two passes](apply-path.md)
in another form, and also prefetches the levels; that form is not in this table. Both extremes together, 5 million orders in 250,000 instruments, took 17 s without the prefetches on a busy host, and were not timed on an idle one.
