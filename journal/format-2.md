# Reading format 1 after the state changes

## Problem

A snapshot is the `postcard` encoding of the live structs, which has no field names. Any added field made every
released snapshot unreadable, and after retention a snapshot is the only copy of the earlier state. Reports and feed
messages are recomputed from the log, so a changed rule would also have rewritten history.

## Options

None was measured, because only a snapshot load runs this code.

| Option | Judgment |
|---|---|
| Append new state after the old fields | Scatters each table over two structs, and no field can ever be removed |
| A version test in each `Deserialize` | Puts the old format into every module, and `serde` passes no version |
| Convert directories once, offline | Archived days and backups stay in format 1, so the reader is needed anyway |
| Frozen copies of the old layouts, with conversions | Chosen. It repeats the fields once, and makes the current ones visible in their crate |

The logged command `StartFormat2` marks where the rules change. A file's version cannot, because replicas start
their files at different entries and append to files of the earlier release.

## What failed

Raising `FORMAT_VERSION` was assumed to change headers only. But each frame's checksum is seeded with a header that the
reader encodes itself, so every format 1 frame became invalid and the fixture's archive appeared empty. The seed now
always uses version 1.

The founding layout first kept protocol version 1, for the planner to raise. That gave every new cluster a layout
change, which three simulator tests rejected. It now has the release's minimum, and only a stored layout is raised. A
voter that replays an old control log can therefore show 2 before the others do; no handshake offers 1 in either case.

## Consequences

`lotus journal verify` compared a stored snapshot with a replay byte by byte, so it now converts an older one first.
A conversion must therefore give exactly the replayed state; a merely reasonable default is a divergence.
