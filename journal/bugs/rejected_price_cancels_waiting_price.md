# A rejected reference price aborted a valid one that was waiting

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** both commands failed. This was a regression of [waiting_release_undoes_kill_switch](waiting_release_undoes_kill_switch.md), and never released.
- **Cause:** the nodes recorded a price before the leader validated it.
- **Fix:** the command validates the price before it sends it.
- **Test:** `sets_a_waiting_reference_price_although_an_invalid_one_follows` in `crates/lotus/tests/members/concurrent_commands.rs`.
