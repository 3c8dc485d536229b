# An extended close traded after an outage past the end of the day

- **Found by:** the independent test of the rules area.
- **Symptom:** day orders traded when the cluster returned.
- **Cause:** only a market phase other than closed counted as evidence of an outage.
- **Fix:** an auction is abandoned if its uncross is more than 5 s after the scheduled end of the day. It is a rule of
  format 3; earlier logs replay unchanged.
- **Test:** `uncrosses_at_the_end_of_the_day_only_if_that_is_on_time` in `lotus-partition`.
