# An incremental backup links the files of an earlier one

## Problem

Each backup copied every retained day again, at 50 MB/s per node, and did not say up to which time it was complete.

## Options

Only the second was built.

1. **A chain of increments.** It works on any storage, but restore, verify and export must all follow the chain, and deleting an old backup breaks the later ones.
2. **Hard links.** Each backup remains a complete directory, so no reader changes. It needs one file system, and otherwise copies everything.

## Details

- A file's header names its node, and the leader may have changed. The new copy therefore keeps the node of the earlier copy's name.
- A node compares every entry of a file with its own before it links it. The last entry's term would not do: two recoveries can have equal terms, and a damaged file would pass into a backup that is reported as complete. So the backup still reads the whole history, and saves the writes and the space.
- The stated time is the operator's clock before the command reads the commit indexes. The timestamp of each partition's last entry would understate an idle partition.
