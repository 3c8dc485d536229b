# Snapshots and old output are recomputed in the background

## Problem

The scheduler thread must not stall, yet a partition needs snapshots, rebuilds after a crash, book snapshots
for subscribers, and any report or feed message of the day. The disk is the scarcest resource: 16 nodes share
about 18,000 synchronous writes per second.

## Options

1. **Serialize the live state in slices.** Needs copy-on-write in the book, whose hot path then pays for it
   all day, or one stall per book; a book has up to 37,000 orders.
2. **Fork.** Copying page tables stalls the thread, every later write faults, and the simulator cannot run it.
3. **Write reports and feed messages to indexed files.** A command's report and feed message are larger
   than the command, so this would multiply the writes of three replicas for data that is rarely read.
4. **Replay the log on a background thread.** The state is a pure function of the log, so a job can load the
   last snapshot, apply the segment files and write the next snapshot without touching live state.

Only option 4 was built; the others were rejected on the arithmetic above.

## Decision

Option 4, for all four uses and for the offline commands: one `Replay` type. The price is that each command
is applied twice per replica, the second time at low priority, and that a replay beyond the in-memory ring
costs up to one snapshot interval of CPU. One job serves all sessions that are waiting, so a burst of logins
costs one pass.

Two consequences were not planned. Snapshot positions depend only on the log, so all replicas write
byte-identical snapshots and `lotus journal verify` can compare them. And replica groups need no Raft
snapshots: a replica that is behind copies a peer's snapshot file and later entries, and rebuilds as it would
after a restart (`catch-up-and-backfill.md`).

## Sparse replays

The independent check saw a rarely active session wait up to 5.9 s for `ReplayComplete` on a loaded host. One pass ran from the session's first
missed report to its last, which can be most of a day. A pass now ends at the next snapshot, and the following one searches the snapshots again, so the cost is one
interval per missed report at most. The gain was not measured.

## Since then

Old output is now [recorded](recorded-history.md), and this replay reads and fills only its gaps.
