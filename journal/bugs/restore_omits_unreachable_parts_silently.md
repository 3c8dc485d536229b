# A restore did not report the parts that it could not find

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** the exports under the new cluster's id lacked trades of a cut day.
- **Cause:** the search ended without an error wherever the copies ended.
- **Fix:** the restore names each partition whose copies do not reach the start of the day.
- **Test:** `links_the_parts_of_the_backups_own_cluster_and_reports_missing_ones` in `crates/lotus/tests/members/storage/mod.rs`.
