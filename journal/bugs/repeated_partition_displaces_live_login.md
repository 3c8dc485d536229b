# A login with a repeated partition displaced the live connection

- **Found by:** the independent test of the clients area.
- **Symptom:** It escaped the check of its report numbers, took the session, and was then refused.
- **Cause:** The check took the first entries of the list, and the attach the last one of each partition.
- **Fix:** Both use `select_last_positions`.
- **Test:** `keeps_the_live_connection_when_a_login_repeats_a_partition_before_an_unknown_report` in `crates/lotus-sim/src/tests/logins.rs`.
