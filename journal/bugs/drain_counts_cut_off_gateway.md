# The last usable gateway was drained beside a cut-off one

- **Found by:** the independent test of the operator's tools.
- **Symptom:** no member could log in until `undrain`.
- **Cause:** a suspected gateway counted as running while its link existed.
- **Fix:** it counts as down once it has stayed suspected for 1 s. One sample would refuse a drain during a brief stall.
  Cost: beside such a node, a change of any node's state takes 1 s longer.
- **Test:** `refuses_to_drain_the_last_gateway_that_is_not_cut_off` in `crates/lotus/tests/members/node_commands.rs`.
