# A million instruments

## Problem

A venue could list 65,535 instruments in its lifetime, because the channels shared one range of ITCH locate codes and a delisting freed none.
Options need 250,000 at once. With that limit removed, a node of a three-node cluster needed 1.9 KB for each, and several loops visited all of them.

## Locate codes

| Option | Judgment |
|---|---|
| Codes per channel everywhere | Breaks every reader that merges channels, also in small venues |
| A setting | The operator would have to predict the growth |
| A permutation that starts with the channel's old share | Chosen. A venue within the old limit keeps its codes, and a channel can use all 65,535 |

A session numbers the instruments that are listed at its start, which reuses codes without a free list. The numbers are stored only once one
differs from its index, so old snapshots need no conversion. A full channel omits further instruments and does not refuse them: the control
group cannot know how many codes today's delistings still hold. A file of several channels is refused at the first shared code.

## Memory

Resident memory of a debug build, for each of the second 100,000 instruments with long names:

| Step | Bytes |
|---|---|
| With the first three changes below | 1,900 |
| Owners start at the first request | 1,070 |

- The control records are persistent trees, so the storage job and each shard share them. They had three copies, and each shard would have added one.
  `imbl` has a licence that the project does not accept, and `rpds` allocates a node for each entry, so they use `immutable-chunkmap`.
- Listings are read from those records, and no longer copied into each view of the reference data.
- The comparison of the listing file keeps only the rows that differ. The expected gain did not show in resident memory.
- A process with its mailbox, name and child specification takes about 600 bytes. Shrinking those would have saved a third of that.

## Loops

- A leader planned by passing over all instruments three times after each change. It now keeps counts by phase and a cursor, so a settled partition costs nothing.
- An auction published an imbalance for every empty book in every interval. Instruments without an owner get one.
- Most commands fetched every listing to read a setting or a firm: 5 s for `list-instrument` among 250,000, in a debug build on a busy host.

## Result

One run each of a release build, on 32 cores of an AMD EPYC. No run had a violation, and three goals were missed.

| Case | Result |
|---|---|
| 100,000 series listed beside `steady`, 6 nodes | 7.1 s. The p99 was 3.3 to 5.3 ms before, and 6.7 to 9.1 ms meanwhile, with one second of 12,884 missed requests. The simulator's test misses none, because it bounds single activations and has no contention |
| 250,000 instruments, 5 million orders, 60,000 sessions, 6 nodes | 87% refused at 1,000,000/s. At 400,000/s the p50 was 3.7 ms, and 4% were refused. There was no run with 4,000 instruments, so the instruments' share is unknown |
| A million series, 3 nodes | First start 37 s, restart 13 s, end of day 0.5 s. A node had 1.25 GB, and 1.8 GB after the restart, because its heap never shrinks |

The limit of two million has not been run. The likely cause of the slow listing seconds is that a commit of 256 records is validated and inserted on the
shard that also carries all peer traffic, and decoded by every shard. That has not been profiled.

## Not done: a delisting frees only its locate code

Its record, its event and its slot in the ledger stay, so the limit counts delisted instruments.

- The control group has no deletion. A lagging node asks for the records after its version, so it would keep a deleted listing for ever. Tombstones
  save only half. Deletion needs a floor version below which a node replaces all of its records, as after a forced recovery.
- Requests name instruments by index, and the leader caches indexes. A slot can be reused only after a day, with a new cache, and a relisted name must
  continue its sequence, which needs 16 bytes for ever. Both checkers must then forget the reference price.
