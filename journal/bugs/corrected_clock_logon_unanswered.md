# A FIX `Logon` after a corrected clock got no answer

- **Found by** a review of the known limits.
- **Symptom.** After a logon with a clock 30 s fast, the next one was closed without a message.
- **Cause.** A `SendingTime` that is not later than the previous logon's was treated as a passing condition.
- **Fix.** It gets a `Logout` numbered 1 that gives the difference.
- **Test.** `explains_a_logon_whose_sending_time_is_not_after_the_previous_one` in
  crates/lotus-sim/src/tests/fix_requests.rs.
