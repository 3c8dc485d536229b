# `trade-file` failed at once during an election

- **Found by:** the independent test of the operator's tools, from reading.
- **Symptom:** it failed with `no partition has a leader`, whatever `--timeout` was.
- **Cause:** it asked for the current day once.
- **Fix:** it repeats that until `--timeout`.
- **Test:** `waits_for_a_leader_until_the_timeout_of_a_trade_file` in `crates/lotus/tests/members/storage/mod.rs`.
