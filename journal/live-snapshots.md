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

## The schedule

The interval depended on the length of the last snapshot, which is now known only after the job. A slow job would then have passed the next due index,
and the replay that replaces a capture would have made it slower still. The interval now follows from counts of orders and sessions, so all indexes are known at once.

A snapshot is still recomputed if a rebuild has passed it, or if two captures are waiting already. The simulator's audit compares every snapshot with a replay.
