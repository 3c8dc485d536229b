# A waiting resume undid a later halt of its instrument

- **Found by:** the independent test of the operator's tools.
- **Symptom:** both commands waited for a failover and succeeded, and the instrument traded.
- **Cause:** a command noticed a reversal only in another partition.
- **Fix:** that of [waiting_release_undoes_kill_switch](waiting_release_undoes_kill_switch.md).
- **Test:** `keeps_a_halt_that_is_made_while_a_resume_waits` in `crates/lotus/tests/members/concurrent_commands.rs`.
