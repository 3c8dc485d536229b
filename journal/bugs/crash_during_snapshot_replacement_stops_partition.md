# A replica that crashed while it replaced its only snapshot never got another

Status: fixed

- **Found by** the independent test of the fix of [retention beside a large book](retention_never_frees_disk_beside_large_book.md).
- **Symptom.** On three full disks, one replica is killed between the removal of its old snapshot and the rename of the new one. It stays `rebuilding`, and the replicas with higher ids wait for its turn.
  If it is the first, the partition refuses orders until space is freed on that node. No data is lost.
- **Cause.** The replica needs a backfill, which `advance_transfer` allowed only up to the disk level `low`.
- **Fix.** A replica that has neither the first entry nor a snapshot backfills at any level, until it has a snapshot. That is the one that it has just removed, or a peer's new one, for which it first removes the expired entries.
  A received snapshot that cannot fit is not started, like a computed one, so it does not use up the space for cancels.
- **Test.** `fetches_its_only_snapshot_onto_a_full_disk` in `lotus-sim`.
