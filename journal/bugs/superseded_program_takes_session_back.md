# A superseded program took its session back

- **Found by:** the independent test of the clients area.
- **Symptom:** A program hung while a standby program logged in. When it resumed it never saw `Superseded`, logged in again, and stopped its healthy successor.
- **Cause:** The `Logout` was lost behind unread reports, and a reconnect took its epoch from the clock, which outranks every earlier login.
- **Fix:** Once a partition has attached a program, both libraries reconnect with the last epoch plus 1. The venue then answers `Superseded` if another program has attached since. Naming the continued epoch in `Login` would have needed a protocol field and a rule. Cost: a login of another program between two connections now stops the first, as it does during one. A successor whose clock is behind the first program's login leads by only 1, so a second attempt can still pass it.
- **Test:** `reconnects_below_the_epoch_of_any_later_program` in `crates/lotus-client/tests/client/failover.rs`, and its counterpart in `python/tests/test_positions.py`. The known-issue script `superseded_program_takes_session_back.py` shows what remains: a client that takes each epoch from its clock, as the libraries of 0.4.0 do.
