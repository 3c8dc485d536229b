# A removed gateway dropped its sessions

- **Found by:** the independent test of the cluster area.
- **Symptom:** `remove` ended a gateway within 0.3 s, and left hundreds of orders without an answer.
- **Cause:** A drain waited for leaderships and replicas, but not for sessions.
- **Fix:** `drain`, and so `remove`, waits until the node knows that it is draining and has no session. Cost: the few seconds in
  which the sessions move.
- **Test:** `takes_neither_a_missing_answer_nor_a_remaining_session_for_a_finished_drain` in
  `crates/lotus/tests/members/node_commands.rs`.
