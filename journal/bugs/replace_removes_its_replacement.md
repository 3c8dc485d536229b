# `replace` removed its own replacement

- **Found by:** the independent test of the cluster area.
- **Symptom:** `replace 3` with the address of node 3 printed "Added node 3", and removed it once it had started.
- **Cause:** A silent joined node with the same address counted as an interrupted registration.
- **Fix:** The command refuses the old node's own address, and names the procedure for a new disk.
- **Test:** `repeats_a_replacement_and_tells_the_removed_node_when_it_returns` in `crates/lotus/tests/members/node_commands.rs`.
