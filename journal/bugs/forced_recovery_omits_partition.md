# `force-recovery --majority-lost` succeeded without recovering a partition

- **Found by** the independent test of the core.
- **Symptom.** The survivor had snapshots but no entries of one partition. The command did not mention it, and exited with 0.
- **Cause.** It considered only the groups that had a survivor.
- **Fix.** It names the selected partitions that have neither a majority nor a survivor before the confirmation, recovers the others, and exits with 1.
- **Test.** `finds_the_partitions_without_a_majority_or_a_survivor` and `fails_a_forced_recovery_that_leaves_a_partition_without_a_survivor` in `lotus`.
