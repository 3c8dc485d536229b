# `verify` passed a backup that could not be restored

**Found by.** The independent test of the operations area.

**Symptom.** A backup without one of its five top-level files passed. With a truncated `logins.csv` the restore
succeeded too, without that login.

**Cause.** `verify` read only the partitions' directories, and the other files had no checksum.

**Fix.** A directory with any of those files is checked by `Backup::open`, as in a restore; `lotus backup` ends with the
same check. `backup.json` records a BLAKE3 hash of each other file. Older backups have no hashes and still open. Cost:
the CSV files of a new backup cannot be edited before a restore; edit those of the restored directory instead.
`backup.json` has no hash of itself, so damage that leaves it valid JSON with valid settings is not detected.

**Test.** `refuses_a_backup_with_a_missing_or_truncated_file` in `crates/lotus/tests/members/storage/copies.rs`.
