# A missed `end-day` and a missed scheduled day left partitions on different days

- **Found by:** the independent test of the core.
- **Symptom:** partitions traded days 2 and 3 at once, and the trade file omitted one's trades.
- **Cause:** any scheduled end that was due took the place of the operator's end, also that of a later day.
- **Fix:** the planner orders the operator's end, the scheduled ends and the changes of the settings by their times. The scheduled end
  used to abandon an overdue auction, so the new command `EndOverdueDay` of format 3 does that. Giving the operator's end a scheduled time
  was rejected: a later change of the calendar would take that date's day for over.
- **Test:** `counts_the_scheduled_days_after_a_missed_end_by_an_operator` in `lotus-partition`, which compares the partition with one that
  has had the request. Also `uncrosses_at_a_missed_or_interrupted_end_by_an_operator_only_if_that_is_on_time`.
