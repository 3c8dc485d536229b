# A setting that changed during an outage left a partition on an earlier day

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** a partition missed a day that an operator had opened, and then a `set`. It traded day 2 while the others traded day 3.
- **Cause:** it applied the transitions before a pending change without first counting the days that the venue had passed.
- **Fix:** it counts them there too, but only those that were over at the time of the change. Counting every day that has ended elsewhere was
  rejected: a later calendar can have ended that day, and would then count it again.
- **Test:** `counts_a_missed_day_that_an_operator_has_opened_before_a_change_of_the_settings` in `lotus-partition`.
