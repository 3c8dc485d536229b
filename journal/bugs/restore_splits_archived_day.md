# A restore left an archived day that no command read

- **Found by:** the independent test of the operator's tools.
- **Symptom:** one partition had archived and removed day 1 before the backup, and another was still copying it. The restored cluster archived
  the second under its own id. `lotus journal` refused each directory as incomplete, and both together as two clusters.
- **Cause:** partitions remove a day independently, but the reader required one owner for all copies of a day.
- **Fix:** the partitions of a gathered day may have different owners if they have a common origin: one cluster that, for each partition, owns the copy
  or is the first whose id its history has, in a reference version. The copies of one partition, and all those of a backup, still need one owner.
  - Searching the old cluster's directory automatically was rejected. That cluster may have continued the day after the backup, so a partition
    that the new cluster has not archived yet would be exported with trades that the restore discarded.
- **Tests:** `reads_a_day_whose_partitions_were_archived_before_and_after_a_restore` and `refuses_a_day_with_partitions_of_unrelated_clusters`
  in `crates/lotus/tests/members/storage/copies.rs`.
