# An archive may have gaps

## Problem

A wiped replica copied its archive from index 1 and then replayed all of it. A node with 2.5 GB took 61 s to
vote again, and a day is ten times that. During the copy a source's scheduler paused for 144 and 256 ms
(`latency.md`). Damage in an old file stopped the node and dropped everything after it, and nothing could be deleted.

## Options

1. **Raft snapshots, and no history on a rebuilt replica.** The day's journal would lose a copy with every
   replaced disk.
2. **Install a snapshot, then recompute or copy whole files.** Recomputing older snapshots costs a replay of the
   day. Files are not the same on two replicas, because batches end at different entries.
3. **One list of gaps.** A sealed file is named after its first and last index, so a listing shows what is
   missing. Installing a snapshot, isolating a damaged frame and deleting a file all leave a gap. One transfer
   ("the newest snapshot in this range, then the entries from there") serves catch-up, backfill and repair.

Only option 3 was built. It needs no progress record: after a crash the remaining gaps are the remaining work.

## What the design had to add

- **A replica must not skip its own entries.** Let A and C hold an entry. If B skips it, and C later skips as
  well and drops it from its unarchived log, one copy is left although no disk failed. So a replica first
  copies up to the end of its own log. This came from reasoning; a scripted test covers it.
- **Peers may not have archived the missing entries.** Group seed 1021 stalled with a gap of one entry that both
  peers held only in their logs. A request for such a range now makes the source archive.
- **Retention meets a long absence.** A replica whose next entry has expired everywhere installs the snapshot at
  the source's first index, and adopts that index when its backfill finds nothing earlier.

## Keeping the scheduler undisturbed

The pauses were never explained, so every suspect was removed at once, and the gain of each is unknown: transfers
have their own job thread; files are read through a 100 KiB buffer instead of whole; what is read or copied is
evicted from the page cache; a 512 KiB chunk crosses the scheduler in pieces of 56 KiB. The per-file indexes went
too. Building one read the file twice, and sequential readers need only the position where they stopped.

One functional run on a busy machine, 3 nodes, `hot` at 100,000/s: a standby wiped after 3.6 million requests was
fully replicated 1.8 s after its restart.

## Snapshot interval and restart time

A snapshot with 45,000 sessions and 32,000 orders is 2.2 MB. At four times that between snapshots they added a
quarter to the archive; now it is eight times. That doubles the longest replay at a restart. With 380,000 resting
orders on a node, its share of 2 million on 16 nodes, a restart under saturating load took 3.5 s with one rebuild
thread, early in an interval. Rebuilds therefore run on four threads and no longer write snapshots. The gain is
not measured: the one later run took 4.4 s, on a machine with a load average of 70 on 32 cores.

## A backfill with hundreds of snapshots

Group seed 99406 copied 2,000 entries with a snapshot after every third, and was still copying at the simulator's limit of 5 s. Commit `5a841d2`
let a backfill exceed that limit while it advanced. That loosened a failing test, so it was reverted. The two
million seeds that passed on `a7f5a21` ran with the looser limit.

The trace showed 10 ms for each snapshot, whatever its size: three reads on the source, one after another, and a write.

| Option | Result |
|---|---|
| Start the next step before the write ends | Not built. It saves one job in four, and the time still grows with the snapshots |
| Several requests in flight | Not built. The source and the gap file both assume one |
| A step covers at least 64 entries | Chosen. The seed passes, and so do seeds 0 to 199,999 with one fixed 5 s limit on every wait |

**Wrong guess:** that nothing would miss a skipped snapshot. In seeds 218844, 247561 and 290171 a replica lost the snapshot at which
its retained history starts, and its peers had skipped it. The venue recomputes that snapshot on every replica before it removes a
day, and the control group's are 256 entries apart. The simulated application did not recompute. It now does, but only for backfilled
entries at which some replica's history starts.

Seed 299872 showed an older defect. An ineligible leader required only its own readiness of a learner, so it handed the group to one
that lacked its history. A complete leader now requires a complete learner.
