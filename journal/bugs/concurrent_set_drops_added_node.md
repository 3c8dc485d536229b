# Concurrent commands overwrote each other in the cluster file

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after `add-node` beside `set`, the file lacked the node or the setting.
- **Cause:** `add-node`, `replace`, `remove` and `up --set` rewrote it without the lock of the directory.
- **Fix:** they lock it for their commit. Cost: they wait for another command, for up to a minute.
- **Test:** `adds_a_node_only_after_another_command_has_released_the_directory` in `crates/lotus/tests/members/concurrent_commands.rs`.
