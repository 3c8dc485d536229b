# A superseded program took its session back

- **Found by:** the independent test of the clients area.
- **Symptom:** A program hung while a standby program logged in. When it resumed it never saw `Superseded`, logged in again, and stopped its healthy successor.
- **Cause:** The `Logout` was lost behind unread reports, and a reconnect took its epoch from the clock, which outranks every earlier login.
- **Fix:** Once a partition has attached a program, both libraries reconnect with the last epoch plus 1. The venue then answers `Superseded` if another program has attached since. Naming the continued epoch in `Login` would have needed a protocol field and a rule. Cost: a login of another program between two connections now stops the first, as it does during one. A successor whose clock is behind the first program's login led by only 1, so a second attempt passed it. It now leads by 1,000, and so does a FIX successor, which the independent test of the fixes found missing. A lead of a second would make the epochs of programs that start in a loop run away from the clock.
- **No fix exists for a client that takes each epoch from its clock.** Let a program log in, a successor take over, and the first connection close unread. In run A the first program then logs in with the time as its epoch. In run B it has ended, and the operator starts a third program, which must take the session. Both send the same `Login`, since a restarted program may have the first one's saved position, so the venue must answer both alike.
- **Test:** `reconnects_below_the_epoch_of_any_later_program` in `crates/lotus-client/tests/client/failover.rs`, and its counterpart in `python/tests/test_positions.py`. `starts_above_the_reconnects_of_*` in both files cover the lead. The known-issue script `superseded_program_takes_session_back.py` shows what remains: a client that takes each epoch from its clock, as the libraries of 0.4.0 do.

## Second reading

Verdict: holds.

- Every field of `Login` can be equal in both runs, also `next_request_id` and the positions, if the third program starts from the first one's saved state. So can the source address.
- Refusing both while the successor is live breaks the rule that the higher epoch wins, on which the takeover of a hung program depends.
- Refusing one login after an unread `Superseded` stops the third program of run B, because the libraries do not retry that reason. Any reason that they retry lets the first program in.
