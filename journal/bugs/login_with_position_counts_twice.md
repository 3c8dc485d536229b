# A login with a position counted twice

- **Found by:** the independent test of the clients area.
- **Symptom:** `Move` came after 50 logins instead of 100.
- **Cause:** The check of the claims and the creation of the member each took a token. A FIX `Logon` also took two.
- **Fix:** Each front end takes one, before its first journaled step.
- **Test:** `counts_a_login_with_a_position_once` in `crates/lotus-sim/src/tests/logins.rs`.
