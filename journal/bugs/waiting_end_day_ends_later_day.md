# A waiting `end-day` ended the day that a later command opened

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** both succeeded after a failover, and the market was closed on the day after.
- **Cause:** it selected the day, and counted as started, only once every partition had a leader.
- **Fix:** after that wait it asks the nodes whether a later command has opened the market, and then changes nothing. Cost: one more round of calls.
- **Test:** `keeps_a_day_that_is_opened_while_an_end_of_day_waits` in `crates/lotus/tests/members/concurrent_commands.rs`.
