# A command for one symbol waited for other partitions

- **Found by:** the independent test of the core area.
- **Symptom:** `reference-price` and `mass-cancel --symbol` failed while an unrelated partition was down.
- **Cause:** Only `cancel-order` was limited to the symbol's partition.
- **Fix:** Every operator action with a symbol is.
- **Test:** `sends_an_operator_command_only_to_the_partitions_that_have_to_confirm_it` in
  `crates/lotus/tests/members/node_commands.rs`.
