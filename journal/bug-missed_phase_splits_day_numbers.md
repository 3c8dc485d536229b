# A first schedule ends the day only in the partitions that have logged an operator's phase

Status: open

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** `phase` failed because a partition was down, and was not repeated. A first schedule whose end had passed then ended the day only in the other partitions.
- **Cause:** each partition applies [the rule for a change](bug-schedule_change_reopens_closed_day.md) by its own record of the operator's phases.
- **Partial fix:** [a close no longer counts as an opening](bug-close_after_midnight_blocks_open.md). An unconfirmed phase other than `closed` still splits the day numbers.
- **Why that is open:** the end would have to reach partitions whose day is open, as an operator's does. But a partition that learns of it before the change
  would then log no scheduled end, and treat longer hours differently, without any fault. Repeat a `phase` that has failed.
- **Tests:** `keeps_equal_day_numbers_at_a_first_schedule_after_a_missed_close`, and for the remainder `known_issue_missed_phase_splits_day_numbers`, in `lotus-partition`.
