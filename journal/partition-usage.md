# Attaching only where a session has traded

[Batched attaches](batched-attaches.md) have replaced this design.

## Problem

Every login attached to every partition. At 64 nodes one login of everybody logged 64 million commands, and each node
reserved 288 MB for session records ([counts](cluster-size.md)). The attach cannot simply be omitted: it fences the previous
connection and redirects the reports of resting orders, and the client may have lost the list of partitions that it has used.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A bitmap in one home partition, with a bit committed before each first request | a second commit for a fifth of all requests, which come from rarely active sessions; and one partition blocks a login |
| Partitions report their new sessions to the home afterwards | a login that overtakes the report misses an order |
| Trust the positions that the client presents | a client without saved state has none, and a FIX checkpoint lags |
| **A register in three partitions that a login opens and its gateway closes** | chosen |

While a connection lasts, the register holds all partitions, so trading writes nothing to it. The gateway writes the real set
when the connection ends. If that write is lost or late, the next login attaches everywhere, as before, learns from the answers
which partitions are unused, and so closes with a small set again. A failed gateway therefore costs its own sessions times the
partitions, which is constant per node. A login costs three commands plus one per used partition, and a logout three.

It is the Paxos register of the [FIX checkpoints](fix-recovery.md), whose read can now also write. The three partitions were
adjacent, and adjacent partitions share their nodes; they are now a third of the range apart.

## Why it is safe

Let login L read a set without partition P. The first request of the session in P came from a login M that had opened the
register in a majority. If M is earlier than L, the two majorities meet, so L reads M's value or a later one. M's open value
has every partition, and its closed value has P, because P is marked before the request is sent. A later login removes P only
if it read that P was unused, or if its attach to P, which fences M there, found no request. If M is later than L, then L is
the stale one.

A partition that already has a request is in every set, so requests there need not wait for the register. Cancels of resting
orders therefore never depend on it.

## The first request

A request carries a per-partition attach count, which only the attach's answer reveals. Waiting for it would be a second commit.

- Predicting 1 fails once any login has attached everywhere.
- A reserved value for "first use" lets a paused gateway's first order take effect under a later login's first use.
- A counter in the register can equal the count that a concurrent login gets.

The request therefore carries a provisional epoch: the top bit and 63 bits of the login's random token. The ledger accepts it
only from the attached login, and only if the session had no request there before. A stale request passes with a probability
of 2^-63, in a race that also needs equal gateway epochs. The gateway uses the one-byte count as soon as it has the answer.
The first version had 31 bits. A collision executes an order that was declared void, and gateway epochs are small counts that
are often equal, so four more bytes in a first request are the smaller cost.

The first version waited for the attach's answer after a change of stream. A first order in flight at a planned hand-over then
needed one commit more than the others, and could miss its deadline. A complete fence delivers every earlier report, so the
gateway now repeats the attach and the unanswered requests together.

## Lost data

The partitions of a backup end at different moments, so a register can be older than the orders that it should list. A leader
logs the cluster id, and under a new id every register starts full. A forced recovery loses a register's value only if no other
copy in the majority has it. The gateway then distrusts the register if the client presents a report from an omitted partition,
and otherwise finds out at the first request there, which is void. It logs the session out, and the next login attaches everywhere.

## Session tables

A table is 128 shards that grow by half at five eighths full. Consecutive ids fill the shards evenly, so with equal sizes all
would grow within 128 insertions; their sizes are staggered instead. Up to 250,000 records, 100 consecutive insertions allocate
under 640 kB. The price is one more load per lookup, from a 2 kB array, and about 125 bytes per record instead of 96 per login.

## Checks

The random schedules could not have found a wrong register: members used every partition in their first second, and the client
library names its partitions at login. A fifth of the seeds now have sparse traffic and frequent logins, and the scenarios in
`tests/logins.rs` use connections without positions. Each of the two clauses has a planted bug that its scenario catches.

## What still grows

- After a restart of the whole cluster with its clients connected, every register is open, and everybody attaches everywhere.
- A used partition stays used, also on later days, and a mass cancel for all instruments uses every partition.
- A connection has a slot and gets a `ReplayComplete` for every partition.
