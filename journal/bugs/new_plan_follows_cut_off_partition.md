# A new plan follows a cut-off partition that has started the next day

Status: open

- **Found by:** the fix of [a cut-off partition that ended the others' day](cut_off_partition_ends_others_day.md), which leaves this case.
- **Symptom:** a partition misses longer hours, ends its day at the old time and starts the next one. A restore or a forced recovery of the control
  group then ends the day that the other partitions still trade, which expires their day orders in mid-session.
- **Cause:** `DayPosition::merge_positions` returns the position of a partition that has bound a later day, because only that one has the day's date.
  A schedule change is refused in this state with `DifferentDays`, but `issue_first_days` cannot refuse.
- **Test:** `known_issue_new_plan_follows_cut_off_partition` in `lotus-days`.
