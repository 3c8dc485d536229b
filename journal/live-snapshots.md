# Snapshots come from the live state

## Problem

Each replica [recomputed its snapshots from the log](history-by-replay.md), so every request was executed six times on three nodes. That took
650 to 1,540 ns of a request's 7,600, against a budget of 150.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One standby replays, and the others copy its file | A third of the cost remains, above the budget. It needs a transfer, and a fallback for every replica that is down |
| One standby pauses and encodes its state | Its subscribers stall for the whole encoding, and a failover must abort it. It needs the same transfer |
| Copy a book before its first change | One book can have a million orders |
| Copy a chunk of the pool before its first change | A test on every write of a link, and the copy of levels and indexes, which no snapshot has |
| **Save an order before it changes, and scan the slots for the rest** | Three predictable branches on the order path. No pause, no protocol, and the same on leader and standbys |

The earlier entry rejected copy-on-write because "the hot path pays for it all day". That holds for the memory, but not for the content: only a
removal, a reduction and a change of id alter an order, and a new one is recognized by its reference. The scan reads slots in sequence and follows no link. A job sorts the copies into priority order.

The ledger is cloned. Its large tables are in shards behind reference counts, and a change copies one shard. `Arc::make_mut` of the standard library
takes a locked instruction on every call, which waits for the stores that miss the cache; that of `triomphe` takes one load.
The guess that this load is free was wrong for the session table: it missed the cache, and took about 30 ns of each request on each replica. Those shards now say in their
own header whether they are shared.

At 300,000 requests/s on three nodes, the snapshot thread had 3,585 `perf` samples of 0.5 ms for 2.4 million requests, which is 730 ns each. Afterwards it was below 113 samples of 0.33 ms for 1.8 million, or 20 ns.
The scan and the copied shards add to the scheduler, where neither was among the 60 largest functions. Both are single runs on a busy host.

## The schedule

The interval depended on the length of the last snapshot, which is now known only after the job. A slow job would then have passed the next due index,
and the replay that replaces a capture would have made it slower still. The interval now follows from counts of orders and sessions, so all indexes are known at once.

At 3 million requests/s each replica reached the least interval of 8 MiB more than once a second. Their snapshots took 0.8 cores and wrote 54 MB/s on three nodes, with two syncs each.
A higher constant would lengthen every restart, and leave a moderate load with almost no snapshots. So an interval now also lasts as long as its bytes take at 2 MiB/s of log time, up to four times its bytes.
The limit on reports ends it at about 22 MiB. By that arithmetic a busy replica writes about 0.4 times as many, and its restart replays up to 0.2 s more.
In one pair of overloaded runs the snapshot thread fell from 125 to 23 ns per request. That includes a separate change, which finds the term without reading the archive.

A snapshot is still recomputed if a rebuild has passed it, or if two captures are waiting already. The simulator's audit compares every snapshot with a replay.
