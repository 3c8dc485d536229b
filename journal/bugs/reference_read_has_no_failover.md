# A command failed if the node from which it read the reference data stopped

- **Found by:** the independent test of the operator's tools, and that of the archive and backup fixes.
- **Symptom:** `set-limits`, `trade-file` and others failed at once with "Connection refused", although two nodes ran.
- **Cause:** `Directory::fetch` read every page from one node.
- **Fix:** after a failure it starts again at the next newest node, which it would have selected if the first had stopped earlier.
  `trade-file` also waits up to `--timeout` for any node, as it does for a leader.
- **Tests:** `reads_the_records_from_the_next_newest_node_if_one_fails` in `crates/lotus-admin/src/reference/mod.rs`, and
  `waits_for_a_node_until_the_timeout_of_a_trade_file` in `crates/lotus/tests/members/storage/mod.rs`.
