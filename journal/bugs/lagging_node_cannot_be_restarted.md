# `rolling-restart` never restarted a lagging node

- **Found by:** the independent test of the availability area.
- **Symptom:** The command timed out at a node with a slow disk, although all other replicas were ready.
- **Cause:** It also required the node's own replicas to be ready before the stop, and the new state `lagging` is not.
- **Fix:** Before the stop, the node's own replicas may be `lagging`, because no quorum depends on them. After the start they must
  still be ready, so a node that keeps lagging ends the command with a timeout before it stops another.
- **Test:** `restarts_a_node_whose_own_replicas_are_lagging` in `crates/lotus/tests/members/node_commands.rs`.
