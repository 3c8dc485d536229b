# A restore that was killed while it linked the archive could not be repeated

- **Found by:** the independent test of the operator's runbook.
- **Symptom:** the repetition was refused. The cluster started, and its exports lacked the parts that had no link yet.
- **Cause:** the links were created after the restore's transaction had committed.
- **Fix:** they are created inside it. The undo log has no path outside its directory, so each restore first removes any links under the new cluster's id.
- **Cost:** a killed restore into a new directory leaves a directory of links under an id that no cluster has. Nothing reads it.
- **Tests:** `repeats_a_restore_that_was_killed_while_it_linked_the_archive` in `crates/lotus/tests/members/storage/mod.rs`, and `replaces_the_links_of_a_killed_restore_of_another_backup`.
