# A setting that changed during a cut kept the partition closed for the next day

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** that of [`cut_end_day_closes_scheduled_day`](cut_end_day_closes_scheduled_day.md), after any `set` during the cut.
- **Cause:** that fix did not apply after a change of the settings, because later opening hours must not reopen a day that an operator has ended.
- **Fix:** it also applies if the partition ended the day over 5 s after the operator did, which shows that it had missed the end.
- **Test:** `reopens_after_a_cut_during_an_end_by_an_operator_and_a_change_of_the_settings` in `lotus-partition`.
