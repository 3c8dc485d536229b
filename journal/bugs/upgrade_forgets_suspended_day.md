# A schedule that was removed before the upgrade and set again did not end the day

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** the market closed, but reopened on the next morning as the same day, with its day orders.
- **Cause:** format 2 stores no scheduled phase. Its inference stopped at the first change of any setting, and at an end of day that had never been applied.
- **Fix:** a change between two settings without a schedule keeps the schedule's start time. The inference passes an end of day while the day has not ended.
- **Test:** `ends_a_day_whose_schedule_was_removed_before_the_upgrade_and_is_set_again` in `lotus-partition`.
