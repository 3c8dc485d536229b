# `drain` reported success without an answer

- **Found by:** the independent test of the cluster area.
- **Symptom:** One status poll got no answer, and the command printed "Node 3 is drained" while the node held replicas.
- **Cause:** Without an answer the status has the founding layout, in which a joined node holds nothing.
- **Fix:** Every wait of the node commands ignores a poll without an answer, or whose layout is older than the last one or than a
  node's. A drain also needs a known leader for each of the node's partitions, and either the node's answer or the control
  leader's word that it is down.
- **Test:** `takes_neither_a_missing_answer_nor_a_remaining_session_for_a_finished_drain` in
  `crates/lotus/tests/members/node_commands.rs`.
