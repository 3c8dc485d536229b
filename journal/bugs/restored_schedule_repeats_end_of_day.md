# Setting the same schedule again repeated today's end of day

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** an operator had opened the next day after the scheduled end. Removing and restoring the schedule ended that day, and expired its orders.
- **Cause:** [the rule for a change](schedule_change_reopens_closed_day.md) recognized a repetition only by the previous calendar. This regression was never released.
- **Fix:** if the previous calendar has no transition today, a logged end of today takes its place.
- **Test:** `repeats_no_end_on_a_reopened_market_when_its_schedule_is_removed_and_set_again` in `lotus-partition`. The test of all sequences had required
  that second end, and now forbids it.
