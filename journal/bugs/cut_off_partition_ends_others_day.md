# A partition that is cut off past its old close ends the other partitions' day

Status: fixed

- **Found by:** an independent test of the issued days.
- **Symptom:** a partition missed longer hours or the removal of the schedule, and ended its day at the old time. After its return, the removal itself
  or the next recall ended that day everywhere, which expired the day orders in mid-session.
- **Cause:** a recall recorded the most advanced partition's end as the venue's, and a partition without a schedule shared its scheduled ends.
- **Fix:** each answer to a recall says whether only the partition's hours caused its last end, and when its plan ends the current day. The merge
  skips a partition that ended a day earlier than another's plan does, and reads no clock. If that partition has also started the next day, a new schedule is
  refused. Only an operator's end is shared, and `lotus admin phase` refuses to end an undated day that only a removed schedule has ended.
- **Limit:** a new plan, after a restore or a forced recovery of the control group, cannot be refused. It [keeps the dates](new_plan_follows_cut_off_partition.md)
  that such a partition has bound.
- **Test:** the four tests from `ends_no_day_at_any_change_after_a_partition_has_ended_it_by_replaced_hours` on in `lotus-days`.
