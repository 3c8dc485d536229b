# `break-trade` waited for a paused leader

- **Found by:** the independent test of the rules area.
- **Symptom:** It blocked for its whole timeout, although another node had taken over.
- **Cause:** One attempt had the timeout of the whole command, as in `orders`, `trace` and `trade-file`.
- **Fix:** All four use the [probe of long requests](backup_hangs_on_paused_node.md), and then continue at another node. A
  long replay at a node that answers is not interrupted.
- **Test:** `abandons_a_long_request_when_its_node_stops_answering` in `crates/lotus/tests/members/node_commands.rs`. Also
  `completes_a_break_whose_leader_is_killed_or_paused_before_it_answers`.
