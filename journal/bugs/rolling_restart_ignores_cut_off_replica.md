# `rolling-restart` ignored a cut-off replica

- **Found by:** the independent test of the cluster area.
- **Symptom:** With one node cut off from its peers, the command restarted another, and every partition stopped.
- **Cause:** A replica counted as a ready standby on its own word.
- **Fix:** It is `lagging`, and not ready, unless it hears the leader and the leader gets its acknowledgements. `lotus status`,
  the console and the node commands share that state. The command also waits while the node relays a link between its groups'
  other replicas.
- **Test:** `restarts_no_node_while_another_is_cut_off_from_its_peers` in `crates/lotus/tests/members/node_commands.rs`.
