# Closed days, full disks and backups

These were decided by reasoning and checked in the simulator. None was chosen by measurement.

## One format for archived days and backups

Both are a data directory with one group: a snapshot, entries and a manifest, which is written last. The offline
tools read them with the code that reads a node, and an interrupted copy resumes like an interrupted archive.
Hard links would cost nothing, but they free no space and protect against no disk failure. Copying files from
outside a running node would miss the entries that are only in the write-ahead log, and race with recycling.

Every replica copies its own closed day, and deletes only what it has copied. Electing one copier would save two
thirds of the space, but the others would then delete on its word, and the archive would have to be shared storage.

A restore always creates a new cluster id. Under the old id, a surviving node could rejoin with different entries
at the same terms and indexes.

## A full disk

Stopping the node is safe for one disk, but replicas write the same bytes, so equal disks fill in the same minute
and the venue would stop with orders that nobody can cancel. Refusing orders as soon as any replica is low lets one
node halt twelve partitions. So a low disk lowers the replica's readiness, which moves leadership away, and a leader
refuses only when its quorum needs a low disk. Cancels use the reserve.

Another program can fill the disk between two measurements, so a write that fails for lack of space is repeated as
well. A failed sync still stops the node. The first version of the closed-day job retried every error, also those of
the node's own disk; two simulator seeds in about 16,000 found a node that outlived a failed write.

Three real nodes on a 1.2 GB `tmpfs` were taken through every level down to 0 bytes and back, without an exit.
