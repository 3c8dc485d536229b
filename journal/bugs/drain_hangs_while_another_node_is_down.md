# `drain` hung while another node was down

- **Found by:** the independent test of the cluster area.
- **Symptom:** The command timed out without naming the dead node, and left partitions with four voters.
- **Cause:** The planner made the dead node the preferred leader. A replica also cannot leave until three complete ones remain.
- **Fix:** The planner prefers running nodes. A drain whose replicas would move is refused after 3 s if a node that it needs is
  down and has no replacement. Letting the old replica leave earlier was rejected, because it may hold the last copy of some
  history.
- **Test:** `gives_the_leaderships_of_a_drained_node_to_a_running_one` in `crates/lotus-placement/src/planner/tests.rs`, and
  `refuses_a_drain_that_a_dead_node_would_keep_from_finishing` in `crates/lotus/tests/members/node_commands.rs`.
