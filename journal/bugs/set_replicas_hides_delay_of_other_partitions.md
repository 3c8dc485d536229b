# `set replicas` implied that the running partitions had changed

- **Found by:** the independent test of replication.
- **Symptom:** While a partition had no quorum, the command failed after its timeout with "committed, but not yet in effect in partitions {0, 1}". The other partitions kept three replicas too.
- **Cause:** The planner resizes no group while one has no leader, because the builds in progress are then unknown. The command checked only which partitions had applied the setting.
- **Fix:** `set` and `apply-files` say so directly after the commit, and name the partitions without a leader.
- **Second fix:** The planner waits only while a running host of a group without a known leader has yet to report. After that the group has no leader, builds nothing, and only it keeps its size.
- **Tests:** `resizes_the_other_groups_while_one_has_no_leader`, and `warns_that_a_partition_without_a_leader_delays_a_change_of_replicas` in `crates/lotus/tests/members/stopped_replicas.rs`.
