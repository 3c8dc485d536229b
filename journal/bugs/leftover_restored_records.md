# A new venue imported the restored records of an earlier one

**Found by.** A lead of the independent test of the operations area.

**Symptom.** A `restored-reference.json` that was left beside a new cluster file revoked firms of the new venue.

**Cause.** The file did not name its cluster.

**Fix.** It has the cluster id, and the file of another cluster counts as absent. A file of an earlier release has none and is
still imported, because a restore by that release can precede the first start.

**Test.** `imports_no_restored_records_of_another_cluster` in `crates/lotus/tests/members/storage/copies.rs`.
