# A killed backup could not be repeated

- **Found by:** the independent test of the operations area.
- **Symptom:** After a kill during one of its own writes, every run failed with "is not empty", although `ls` showed nothing.
- **Cause:** The temporary file of an atomic write had a random name, which the undo log did not list.
- **Fix:** That name now starts with the target's, and a rollback removes those of its paths and of the undo log. The same applies to `init`, `join` and `restore`. The error names the file that it has found.
- **Test:** `repeats_a_backup_that_was_killed_at_any_sync`.
