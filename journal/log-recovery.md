# Telling a torn tail from damage, and making recovery repeatable

A crash may tear the end of the log, which is harmless. A disk may corrupt its middle, which loses
acknowledged entries and must be reported. Segments are recycled, so old bytes follow the end in
either case, and a node may crash again while it recovers.

## What counts as damage

- *Any valid later frame means damage.* Correct only with one synchronous write in flight. With two,
  or with `written` durability, a power loss can keep a later frame and lose an earlier one.
- *Each frame states the position that was synced when it was written.* Chosen. A gap is damage
  exactly when some valid frame states that it was synced. It costs 8 bytes per write, and one rule
  serves both durability modes, any write depth and the archive.

Corruption of the very last write remains indistinguishable from a torn tail.

## Where to continue

- *After the last valid frame.* An intact frame beyond a dropped one becomes contiguous again if the
  new frame has the same length, so the rest of the segment must first be erased, crash-safely.
- *In a new segment that states where the old stream ends.* Replay then needs truncation rules, and
  a tail dropped for conflicting with the archive needs a record of its own.
- *Fold the whole log into a manifest, replaced by one rename, and start a new stream.* Chosen. It
  has one commit point, nothing is written after a torn tail, and what the previous process left
  unsynced is rewritten and synced. It costs a rewrite of the unarchived entries and one new segment
  per start. A start with an almost empty log took 60 to 130 ms on a busy disk.

## When a segment may be recycled

A synced checkpoint is not enough. Replay must also learn that it may start later, or the recycled
segment looks like a missing one. So frames state a replay position, and a segment is recycled only
once such a frame is synced.

The checkpoint clock counts only ordinary appends. If it counted checkpoints, two groups with large
uncommitted tails would make each other's checkpoints due forever.

## Evidence

These choices were reasoned before any code was written; the rejected ones were not built. The crash
fuzzer passed 30,000 seeds of 8 crashes each and found no bug, so we checked it with bugs planted in
the source:

| Planted bug | First failing seed |
|---|---|
| Accept frames of any generation | 0 |
| State the submitted position as synced | 1 |
| Do not sync the archive's tail at open | 6 |
| Trust a checkpoint once its start is synced | 10 |
| Recycle before a frame states the replay position | 29 |
| Recycle once that frame is written, not synced | 73 |
| Do not sync the log directory at the start of an open | none of 500 |

The last is almost always covered by the next directory sync. It stays, because a power loss before
that one could keep a new segment's name and lose the previous process's last rename.
