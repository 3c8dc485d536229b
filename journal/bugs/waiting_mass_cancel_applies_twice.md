# A waiting `mass-cancel` applied twice

- **Found by:** the independent test of the tools area.
- **Symptom:** While it waited for one partition, it canceled a later order in another.
- **Cause:** It was repeated to every partition, and a ledger remembers only 256 command ids.
- **Fix:** The request names the partitions that have not confirmed. Cost: the body of `POST /operator-commands` has changed.
- **Test:** `sends_an_operator_command_only_to_the_partitions_that_have_to_confirm_it` in
  `crates/lotus/tests/members/node_commands.rs`.
