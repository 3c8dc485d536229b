# A replica that crashes while it replaces its only snapshot never gets another

Status: open

- **Found by** the independent test of the fix of [retention beside a large book](retention_never_frees_disk_beside_large_book.md).
- **Symptom.** On three full disks, one replica is killed between the removal of its old snapshot and the rename of the new one. It stays `rebuilding`, and the replicas with higher ids wait for its turn.
  If it is the first, the partition refuses orders until space is freed on that node. If it is the second, orders are accepted although the quorum depends on a `critical` disk. No data is lost.
- **Cause,** by reading. The replica needs a backfill, which `advance_transfer` allows only up to the disk level `low`.
- **Fix.** Untried: a replica without any snapshot could fetch one at `critical`. The replacement stays, because without it such disks are never freed, with or without a crash.
- **Test.** The optional known-issue script `crash_during_snapshot_replacement_stops_partition.py`.
