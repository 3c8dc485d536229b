# A partition that first started late had another day number

- **Found by:** the independent test of the operations area.
- **Symptom:** the trade file omitted its trades.
- **Cause:** each partition counted days from its own first start.
- **Fix:** the control group records when the settings changed, and `ChangeSettings` (format 3) logs that time. Every
  partition follows the calendar from then on.
- **Test:** `reaches_the_state_of_a_running_partition_after_any_outage_or_late_start` in `lotus-partition`.
