# `rolling-restart` refused nodes with critical disks

- **Found by:** the independent test of the tools area.
- **Symptom:** The command waited for `low_on_space` replicas, so it could not apply `retained_days`, which is the remedy.
- **Cause:** Only `leader` and `standby` counted as ready.
- **Fix:** A `low_on_space` replica is ready if it follows the leader and has the whole history.
- **Test:** `restarts_a_node_whose_disk_is_critical_and_does_not_count_it_as_trading` in
  `crates/lotus/tests/members/node_commands.rs`.
