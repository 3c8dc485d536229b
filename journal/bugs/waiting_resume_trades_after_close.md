# A waiting `resume` traded a halted instrument after the close

**Found by.** The independent test of the fixes in the replication area.

**Symptom.** A partition was down across the scheduled close. A `resume` from after the close started a reopening
auction when it returned, and the book traded.

**Cause.** A returning leader holds overdue transitions until it has the reference data. The fix of
`missed_open_undoes_operator_close` made only `phase` and `end-day` wait for them.

**Fix.** `resume` and `resume --all` wait too. A halt never waits, because it can only prevent trades.

**Test.** `applies_a_waiting_resume_after_a_close_that_an_outage_has_delayed` in
`crates/lotus-sim/src/tests/trading_day/operator.rs`.
