# `is_trading` was true while every order was refused

- **Found by:** the independent test of the storage area.
- **Symptom:** With all disks at level `critical`, `lotus status` said that every partition was trading.
- **Cause:** It only checked for a leader.
- **Fix:** Each partition has its own `is_trading`, which also needs working disks with free space at the leader and at a
  majority. `lotus up` still waits only for leaders.
- **Test:** `restarts_a_node_whose_disk_is_critical_and_does_not_count_it_as_trading` in
  `crates/lotus/tests/members/node_commands.rs`.
