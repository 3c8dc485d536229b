# A second change during an outage undid an extended day

- **Found by:** the independent test of the market area.
- **Symptom:** the returning partition expired its day orders.
- **Cause:** the control group kept only the time of the last change of any setting.
- **Fix:** it keeps each change of the schedule with the settings before it, and the partition follows them in order
  (format 3). Its first limit of 56 KiB was [another bug](many_schedule_changes_undo_extended_day.md).
- **Test:** `keeps_a_day_whose_end_was_suspended_between_two_changes_of_one_outage` in `lotus-sim`.
