# A new plan follows a cut-off partition that has started the next day

Status: fixed

- **Found by:** the fix of [a cut-off partition that ended the others' day](cut_off_partition_ends_others_day.md), which leaves this case.
- **Symptom:** a partition misses longer hours, ends its day at the old time and starts the next one. A restore or a forced recovery of the control
  group then ends the day that the other partitions still trade, which expires their day orders in mid-session.
- **Cause:** `DayPosition::merge_positions` returned the position of a partition that has bound a later day, because only that one has the day's date.
  A schedule change is refused in this state with `DifferentDays`, but `issue_first_days` cannot refuse.
- **Fix:** the merged position stays that of the partitions that continue the day, and lists the later days that the other one has bound or ended. The new plan
  keeps their dates, even if the restored schedule has a holiday there. A day whose record no answer has ends without opening. Waiting for the day's end instead
  would leave a partition that has missed *shorter* hours trading after the close.
- **Test:** `ends_no_day_at_a_new_plan_after_a_cut_off_partition_has_started_the_next_day` and the next test in `lotus-days`.
