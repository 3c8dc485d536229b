# After an outage of two nights, day 1 was archived as day 2

- **Found by:** the independent test of the core area.
- **Symptom:** the archive had only `day-000002`, and the default trade file was empty.
- **Cause:** one `EndDay` carried the number of the last missed day.
- **Fix:** the open day ends under its own number. A missed day gets a boundary if another partition is known to have
  ended it, so that its archive is complete. Otherwise `SkipDay` (format 3) only counts it, because retention would
  count an empty day in place of a real one. `trade-file` defaults to the last day with a boundary.
- **Test:** `ends_the_open_day_under_its_own_number_and_a_missed_one_only_if_others_have` in `lotus-partition`.
