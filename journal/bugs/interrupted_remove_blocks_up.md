# An interrupted removal could not be repeated, and stopped every later start

- **Found by:** the independent test of the operator's tools.
- **Symptom:** the repetition said that there was no such node, and `lotus up` stopped the healthy nodes.
- **Cause:** the cluster file lacked the removal, nothing repaired that, and the exit of the removed node counted as a failure.
- **Fix:** `remove`, `replace` and `up` store a removal that the file lacks. Cost: if a member exits with status 0 during `up`, that fails only at its timeout.
- **Test:** `repeats_a_removal_and_starts_a_cluster_whose_file_lacks_it` in `crates/lotus/tests/members/node_commands.rs`.
