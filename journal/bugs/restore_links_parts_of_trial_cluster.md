# A restore linked to the archive of a trial restore

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** the links dangled once the trial was deleted.
- **Cause:** it took the first matching copy of any cluster.
- **Fix:** it prefers the copies of the backup's cluster, and the targets of that cluster's links.
- **Test:** `links_the_parts_of_the_backups_own_cluster_and_reports_missing_ones` in `crates/lotus/tests/members/storage/mod.rs`.
