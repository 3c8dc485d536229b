# A waiting removal outlived an `undrain`

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** it kept waiting, so a later drain within its hour would have removed the node permanently.
- **Cause:** it only polled for the end of the moves.
- **Fix:** `drain`, `remove` and `replace` fail once the node is active again.
- **Test:** `stops_waiting_to_remove_a_node_that_another_command_undrains` in `crates/lotus/tests/members/concurrent_commands.rs`.
