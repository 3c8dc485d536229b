# A later change or a restore undoes `--start next-day`

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** after `schedule.close=13:00 --start next-day` at 14:00, adding a holiday in December ended the day at once. The same change opened a date
  that the option had omitted. Before the pre-open, the option changed today's hours. Repeating a command with `--start now` did nothing.
- **Cause:** the choice shaped one plan, but was not recorded, so the next plan derived today from the calendar again.
- **Fix:** the plan records its exempt dates, and only `--start now` clears them, even with an unchanged schedule. Comparing the old and the new calendar
  would not have covered a restore, which has only one.
- **Test:** `changes_no_day_at_a_later_holiday_or_a_restore_after_every_sequence_of_commands` and `keeps_the_hours_that_next_day_has_kept_until_start_now` in `lotus-days`.
