# A corrupt snapshot was overwritten

- **Found by** the independent test of the storage area.
- **Symptom.** The node repaired a snapshot, and left no `damaged-*` file.
- **Cause.** Only entries files and the log were set aside.
- **Fix.** A snapshot that is known to be damaged is renamed before it is replaced or removed.
- **Test.** `keeps_a_damaged_snapshot_that_is_replaced_or_abandoned` in `lotus-journal`. `scrubs_and_repairs_every_replica_without_a_restart` in `lotus-sim` now counts that file too.
