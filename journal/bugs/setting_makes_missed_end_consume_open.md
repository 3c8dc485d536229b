# A partition that missed `end-day` and a `set` stayed closed for the next day

- **Found by:** the independent test of the core.
- **Symptom:** it returned after the scheduled open, and stayed closed while the others traded.
- **Cause:** a pending change of the settings always came before the missed end, and applied the open to the old day.
- **Fix:** they are [ordered by time](missed_end_day_loses_skipped_day.md).
- **Test:** `orders_a_missed_end_by_an_operator_and_a_change_of_the_settings_by_time` in `lotus-partition`.
