# Two rolling restarts stopped two nodes at once

- **Found by:** the independent test of the operator's tools.
- **Symptom:** no order was accepted for 2 s.
- **Cause:** each command checked the cluster and then stopped its node, and nothing ordered them.
- **Fix:** a command holds a lease of every node. A version in the control group would not do, because a stopping node looks ready for seconds,
  and a restart must work with full disks. Cost: an interrupted command delays the next by 10 s.
- **Test:** `restarts_no_node_while_another_command_restarts_one` in `crates/lotus/tests/members/concurrent_commands.rs`.
