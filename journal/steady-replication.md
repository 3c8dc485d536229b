# The cost of an entry

## Problem

In the `steady` load of `cargo bench -p lotus-sim --bench iteration` an entry holds 1.1 requests. Replication and the journal took 52% of the instructions of
all turns, in 5.2 activations of a replica and 4 frames for each entry.

## Changes

Callgrind, 24,000 requests, per entry and summed over all nodes. Each row adds one change. The sessions were then on 2 of the 16 gateways.

| Change | `steady`: replication | All turns | Instruction misses (L1) | `open`: replication | All turns |
|---|---|---|---|---|---|
| Before | 28,532 | 54,907 | 2,775 | 25,392 | 76,743 |
| Journal record without serde | 27,394 | 53,681 | 2,703 | 24,352 | 75,648 |
| Fixed-layout messages; sends and writes borrow from the log | 19,202 | 45,491 | 2,208 | 16,466 | 67,749 |
| Steady periods, in which a flush only sends and writes | 13,533 | 39,208 | 1,764 | 12,223 | 62,985 |
| Flush in the call, not in an activation (5.2 to 1.5) | 13,654 | 38,089 | 1,711 | 12,643 | 62,499 |
| One acknowledgement for each sync (4.0 to 2.9 frames) | 12,072 | 36,348 | 1,705 | 10,688 | 60,328 |

Time fell less than instructions, because data misses fell by only a third. The host was busy, so this is the ratio of `cpu-clock` samples in replication, the
journal and their libraries to those in the unchanged trading crates: 0.81, 0.90 and 0.91 before, and 0.61, 0.60 and 0.62 after. Prefetching the replica's
state and the ends of its queues, on a later base, took it from 0.60, 0.55 and 0.53 to 0.49, 0.52 and 0.55, which is barely above the noise.

## Wrong guesses

- An earlier entry dismissed a flag that skips the rare parts of a flush, from the flush's own 320 instructions. With its callees and the published status it
  saved 5,700 for each entry.
- The first steady period never began: the process fetched an error message through `DerefMut` after every flush, which ends the period. All tests passed,
  and only the profile showed it. Two tests now require steady periods.
- Acknowledgements were believed to be merged. Only those of one journal record were, and a sync holds several records of a partition.

## Not built

- **One frame per peer.** With 16 nodes and 32 partitions, 64 pairs of leader and standby share 240 directed links, so few frames could be merged, and the frames
  of a turn already share one send. Collecting them needs another activation. It may pay on three nodes, which was not measured.
- **Fewer ticks.** An idle replica ticks ten times a second and its leader sends two heartbeats, against 3,400 entries a second at the `steady` rate.
- **Own progress tracking.** The `raft` crate's hash maps and window of appends cost about 1,000 instructions for each entry. Replacing them would put the
  commit rule in two places.
