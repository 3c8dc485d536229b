# `set replicas` implied that the running partitions had changed

- **Found by:** the independent test of replication.
- **Symptom:** While a partition had no quorum, the command failed after its timeout with "committed, but not yet in effect in partitions {0, 1}". The other partitions kept three replicas too.
- **Cause:** The planner resizes no group while one has no leader, because the builds in progress are then unknown. The command checked only which partitions had applied the setting.
- **Fix:** `set` and `apply-files` say so directly after the commit, and name the partitions without a leader. The delay itself remains, and the manual states it.
- **Test:** `warns_that_a_partition_without_a_leader_delays_a_change_of_replicas` in `crates/lotus/tests/members/stopped_replicas.rs`.
