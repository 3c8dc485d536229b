# A panic in the ledger stops every node of its partition

- **Found by** a review of the code.
- **Symptom.** A repeatable panic outside a book, or an entry that cannot be decoded, ended every node with that partition, again at each start.
- **Cause.** A failed rebuild exited the applier until the node's restart intensity was exceeded.
- **Fix.** [The replica stops instead](../ledger-failures.md), and `lotus status` names the cause. The partition then needs a repaired release.
- **Test.** `stops_only_the_partition_whose_ledger_fails_also_after_a_restart` and `pauses_a_replica_whose_processes_fail_too_often` in `crates/lotus-sim/src/tests/ledger_failures.rs`, and `crates/lotus-ledger/src/tests/failures.rs`.
