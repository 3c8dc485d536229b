# A node that missed its removal never exited

- **Found by:** the independent test of the cluster area.
- **Symptom:** A node that was paused during `remove` kept running as `active`.
- **Cause:** Only an existing link carried the removal, and peers give a removed node no new one.
- **Fix:** An isolated node asks its peers in turn, over an authenticated handshake with the purpose `RemovalQuery`. A peer that
  knows of the removal answers with one empty frame, and the node exits with 0. It gets no link and deletes nothing. Cost: one
  handshake per 2 s while a node is isolated.
- **Test:** `repeats_a_replacement_and_tells_the_removed_node_when_it_returns` in `crates/lotus/tests/members/node_commands.rs`.
