# Setting a schedule again expired all day orders

- **Found by:** the independent test of the core area.
- **Symptom:** after a day without a schedule, setting one ended the open day.
- **Cause:** the time without a schedule counted as an outage.
- **Fix:** a calendar applies only from the time of its change, which format 3 logs.
- **Test:** `ends_no_day_for_the_time_without_a_schedule` in `lotus-partition`.
