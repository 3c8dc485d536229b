# A restore could keep the cluster id, and partitions then ignored revocations

**Found by.** The independent test of the operations area.

**Symptom.** A backup was restored into the operator's unused `init` directory of the same cluster. Revocations, limits
and listings were confirmed, and no partition applied them.

**Cause.** A partition counts reference versions per cluster id. The new control group started at 1 under the old id, so
its changes looked old.

**Fix.** `restore` refuses a target with the backup's cluster id. Writing a new id into it was rejected, because the old
peer secret would stay too.

**Test.** `refuses_to_restore_into_an_unused_directory_of_the_same_cluster` in
`crates/lotus/tests/members/storage/copies.rs`.
