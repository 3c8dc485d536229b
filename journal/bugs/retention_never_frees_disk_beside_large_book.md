# Retention never freed a full disk beside a large book

Status: fixed, unless the books have outgrown the old snapshot by more than the available space

- **Found by** the independent test of the core. Release 0.4.0 has it too.
- **Symptom.** With 3.5 MiB available and 200,000 resting orders, `set retained_days=0` and `cut-journal` removed nothing. Every 2 s each replica filled its disk with a part of a snapshot, and `lotus status` called that file damaged.
- **Cause.** A period expires only once its last snapshot is on disk, and only its expiry makes space for that snapshot.
- **Fix.** A replica that has computed the snapshot, and lacks only the space, reports the period as verified. Once it has expired, the replica starts its history at its newest snapshot, as a full disk already did for a peer's boundary, and then writes the new one.
  That alone did not fix the tester's case: snapshots are up to eight times their size apart, so most of the journal followed the newest one. The replica therefore then removes that snapshot, once it has the new one in memory.
  A crash in between leaves it without a state, which it [must fetch](crash_during_snapshot_replacement_stops_partition.md). So the replicas take turns by their ids, and each needs a report from every other that has the start of its history.
  A snapshot that cannot fit is not attempted, and its error names the needed and the available bytes.
  Logging the newest snapshot as the boundary was rejected: the rest of that period would be archived again as an incomplete day.
- **What remains.** The disk needs more space if a replica is down, or if the new snapshot exceeds the old one and the available space together.
- **Tests.** `frees_a_disk_that_has_no_space_for_the_snapshot_at_a_cut`, `replaces_its_only_snapshot_if_the_earlier_files_free_too_little` and `lets_one_replica_at_a_time_replace_its_snapshot` in `lotus-partition`.
  `known_issue_retention_never_frees_disk_beside_large_book` shows what remains while a replica is down.
