# Removing a past holiday ended an empty day

- **Found by:** the independent test of the rules area.
- **Symptom:** the day number rose, and retention removed the last real day.
- **Cause:** the new calendar's past transitions counted as missed in an outage.
- **Fix:** a calendar applies only from the time of its change, which format 3 logs. The previous one applies before
  that.
- **Test:** `counts_no_day_for_a_removed_holiday_and_keeps_trading_on_a_new_one` in `lotus-partition`.
