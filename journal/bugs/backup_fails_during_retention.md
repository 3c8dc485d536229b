# A backup failed if retention removed a day during the copy

- **Found by:** the independent test of the operator's runbook.
- **Symptom:** `lotus backup` failed shortly after `end-day`, because an entry was missing.
- **Cause:** the copy fixed its first index at its start, and retention then removed entries that it had not read yet.
- **Fix:** the node deletes that partition's unfinished copy, captures its log again, and copies what is then retained. It makes up to 16 attempts.
  Delaying the removal instead would let a backup with a hung target fill the node's disk.
- **Test:** `permits_a_new_capture_if_retention_removes_the_start_of_a_backup` in `crates/lotus-partition/src/journal_copy.rs`. The node's loop was checked with the reproducing script.
