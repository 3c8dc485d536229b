# A promptly resent FIX cancel was refused after an idle period

- **Found by** the independent test of the FIX area.
- **Symptom.** A garbled cancel was resent within milliseconds and got `DeadlineExpired`.
- **Cause.** A message that fills a gap is dated at its predecessor, and `cancel_deadline` counted from there.
- **Fix.** The deadline of a cancel counts from when the gateway handles it. Orders keep the earlier time.
- **Test.** `executes_a_cancel_that_fills_a_gap_after_an_idle_period` in crates/lotus-sim/src/tests/fix_requests.rs.
