# One slow clock made a returning partition end the new day

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** one partition traded day 3 while the other traded day 2. It was a regression of [another fix](missed_extra_day_loses_skipped_day.md).
- **Cause:** the earliest time of an opening prevails, and a new leader supplied its own slow clock's.
- **Fix:** that time, and likewise the time of an operator's end, is never before the partition's log time.
- **Test:** `opens_the_day_that_a_leader_with_a_slow_clock_has_open` in `lotus-partition`.
