# `replace` could not be repeated

- **Found by:** the independent test of the cluster area.
- **Symptom:** After a timeout, the repetition failed with "node 3 is already running".
- **Cause:** Every run registered a node, which refuses a running one.
- **Fix:** A newer node of the same zone that runs at the given address is accepted. A local node has no fixed address, so its id
  stays in the operator's directory until the removal is confirmed.
- **Test:** `repeats_a_replacement_and_tells_the_removed_node_when_it_returns` in `crates/lotus/tests/members/node_commands.rs`.
