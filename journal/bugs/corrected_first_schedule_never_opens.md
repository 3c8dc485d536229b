# A corrected first schedule did not open the market

- **Found by:** the independent test of the market area.
- **Symptom:** after the hours were moved earlier on the first date, the market stayed closed.
- **Cause:** the close that a first schedule logs fell within the new hours, and so counted as a started day. The fix of
  `schedule_change_reopens_closed_market.md` introduced this.
- **Fix:** only a scheduled end of day, or a transition of format 2, is looked up in the new calendar.
- **Test:** `opens_after_a_correction_of_a_first_schedule_that_has_opened_no_day` in `lotus-partition`.
