# An interrupted end of day dropped the next one

- **Found by:** the independent test of the admitted area.
- **Symptom:** after an outage during the expiry, one partition was a day behind.
- **Cause:** the next `EndDay` advanced the schedule but had no effect, because a day was still ending.
- **Fix:** the leader plans no transition while a day is ending.
- **Test:** `counts_the_days_of_an_outage_that_interrupts_an_end_of_day` in `lotus-partition`.
