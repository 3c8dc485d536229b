# Retention never freed a full disk beside a large book

Status: fixed, unless the journal before the newest snapshot is too small

- **Found by** the independent test of the core. Release 0.4.0 has it too.
- **Symptom.** With 3.5 MiB available and 200,000 resting orders, `set retained_days=0` and `cut-journal` removed nothing. Every 2 s each replica filled its disk with a part of a snapshot, and `lotus status` called that file damaged.
- **Cause.** A period expires only once its last snapshot is on disk, and only its expiry makes space for that snapshot.
- **Fix.** A replica that has computed the snapshot, and lacks only the space, reports the period as verified. Once it has expired, the replica starts its history at its newest snapshot, as a full disk already did for a peer's boundary, and then writes the new one.
  A snapshot that cannot fit is not attempted, and its error names the needed and the available bytes.
  Logging the newest snapshot as the boundary was rejected: the rest of that period would be archived again as an incomplete day.
- **What remains.** The old snapshot and the entries after it stay until the new one is synced. If the earlier files free too little for that, the disk needs more space.
- **Test.** `frees_a_disk_that_has_no_space_for_the_snapshot_at_a_cut` in `lotus-partition`.
