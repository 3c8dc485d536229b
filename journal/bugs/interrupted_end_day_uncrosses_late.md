# An interrupted `end-day` uncrossed its auctions at the return, however late

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** all nodes crashed during the uncross, and 99 of 100 closing auctions traded 12 hours later.
- **Cause:** only a scheduled end abandoned auctions, and the planner planned nothing while a day was ending.
- **Fix:** an operator's end that is in progress becomes overdue by the same rule as [a missed one](missed_end_day_uncrosses_late.md),
  and the leader then logs `EndOverdueDay`.
- **Test:** `uncrosses_at_a_missed_or_interrupted_end_by_an_operator_only_if_that_is_on_time` in `lotus-partition`.
