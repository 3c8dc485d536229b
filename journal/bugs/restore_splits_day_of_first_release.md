# A restore still left some archived days unreadable

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** `lotus journal` refused a gathered day as "journals of more than one cluster" if release 0.1.0 had traded it. From reading, it did the same
  after two restores, if the partitions had started the day in different clusters.
- **Cause:** the check of a common origin took only the first cluster that a history names, and else the owner. Release 0.1.0 logged no cluster id.
- **Fix:** every cluster that a history names counts. A history that names none can have been restored from any cluster, so it contradicts nothing.
- **Cost:** partitions of unrelated clusters of release 0.1.0 that are copied into one directory by hand are no longer refused. Their files have nothing that
  distinguishes them from a restore. A day with several owners takes one more replay.
- **Tests:** `opens_a_split_day_whose_history_names_no_cluster` and `opens_a_day_that_its_partitions_started_in_different_clusters` in
  `crates/lotus-admin/src/copies/tests.rs`.
