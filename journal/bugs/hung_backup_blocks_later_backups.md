# A hung backup blocked all later ones

- **Found by:** the independent test of the operator's tools, from reading.
- **Symptom:** after a backup to a hung directory was abandoned, the node refused every backup until it restarted.
- **Cause:** the blocked thread held the node's only permit.
- **Fix:** the request holds the permit, and the thread excludes only its own directory. The directory is also examined off the server's thread.
  Cost: an abandoned copy can run beside a new one.
- **Test:** `writes_a_backup_while_an_abandoned_one_hangs_on_another_directory` in `crates/lotus/tests/members/storage/backup.rs`.
