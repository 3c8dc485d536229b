# A restore silently omitted the parts before a lost gap

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** the exports under the new cluster's id had one of five trades.
- **Cause:** the chain of copies ends at the gap.
- **Fix:** the restore [reports that](bug-restore_omits_unreachable_parts_silently.md), and the operator copies them. It does not link them, because across a gap
  no shared entry shows that a copy belongs to the restored history. The test covers that report with absent copies, not with a gap.
- **Test:** `links_the_parts_of_the_backups_own_cluster_and_reports_missing_ones` in `crates/lotus/tests/members/storage/mod.rs`.
