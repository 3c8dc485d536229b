# Evidence of damage and of edited values

## Problem

Two edits of a stopped cluster lost acknowledged orders, while every node started and `journal verify` passed:
cutting all segments to 1 MiB, and changing `partition_count` from 12 to 6. Replay trusted the first gap unless
a later frame proved it synced, and a truncation removes that frame too. No file stated the partition count.

Listing every way to remove the end of the stream found five more cases: the active segment swapped with a
spare, the last segments removed, the manifest of an earlier start, a missing manifest before the first write,
and a missing `log/` beside intact archives.

## Options for segments

| Option | Result |
|---|---|
| Compare the length with `journal_segment_size` | The setting may change between starts, and offline tools lack it for a backup |
| Require equal lengths | Misses the reported case, in which all files were cut alike |
| Record the end of the stream at a clean stop | Says nothing after a kill |
| State the length in the segment's body (chosen) | 8 bytes in a block that was unused, and no write on the order path |

The other cases needed no new data. Recycling keeps at least four segments, position 0 occurs only in the
manifest's first segment, and a recycled file's stale frames are of a generation below all that remain.

A segment of format 1 has no body. It counts as truncated if its records reach the end of a file that does not
have the old default length. A segment of another size that was exactly full is a false alarm, which costs a
recovery from the peers.

A marker of the highest generation would also reveal the removal of segments from a grown log. It costs a directory
sync for each recycled segment, and was left out.

## Options for fixed values

The control group saves a layout only after its first change, so it cannot serve alone. A field in every file
header would change the frames' checksums. Each node therefore writes a small `founding` file before it starts
any group. A store without groups accepts any values, so a wrong file on an empty disk does not become permanent.
Without the file, the saved layout decides, or else the set of groups must be the one that the placement assigns.
