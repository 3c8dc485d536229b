# Retention trusted the archived copy of a discarded day

- **Found by** the independent test of the durability area.
- **Symptom.** Two forced recoveries started from one copy of a data directory, and day 1 ended at the same index in both histories. The replicas kept the first history's copy and removed the second's day, whose trades then had no record.
- **Cause.** A finished copy was identified by its last index and fork count. The check before a removal verified only the copy's checksums.
- **Fix.** After any fork, a replica compares the copy's last entry with its own, also for other nodes' copies with an equal fork count. The check before a removal compares all entries that the replica can read. Terms would not do, because both recoveries can use the same ones.
  - Cost: that check also reads the local day. After a fork, each start and each end of a day reads up to two entries files per retained day.
- **Tests.** `replaces_the_copy_of_another_history_with_the_same_last_position` and `supersedes_the_copy_of_another_node_with_the_same_fork_count` in `lotus-partition`.
