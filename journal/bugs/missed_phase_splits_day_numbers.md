# A first schedule ends the day only in the partitions that have logged an operator's phase

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** `phase` failed because a partition was down, and was not repeated. A first schedule whose end had passed then ended the day only in the other partitions.
- **Cause:** each partition applies [the rule for a change](schedule_change_reopens_closed_day.md) by its own record of the operator's phases.
  A partition followed the others' end of day only if its own day had not opened.
- **Fix:** a partition that a change has left closed after the new end of day logs that end once another has ended the day. It is a scheduled end, so longer
  hours have the same effect everywhere. In any other case the partition ends the day before its next scheduled opening, as it does before an operator's.
  It does not do so earlier, because it may learn of an end before the change that has caused it.
- **Attempt:** [not counting a close as an opening](close_after_midnight_blocks_open.md) covered only `phase closed`.
- **Tests:** `keeps_equal_day_numbers_at_a_first_schedule_after_a_missed_phase` and `keeps_equal_day_numbers_after_a_missed_phase_and_an_outage_with_another_change`
  in `lotus-partition`. The first replaces a test of a missed close that expected day 1 in both partitions, which was
  [itself a bug](first_schedule_reopens_closed_new_venue.md) on the date of a venue's creation.
