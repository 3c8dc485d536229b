# A corrected first schedule reopens a day after its closing uncross

- **Found by:** the independent test of the later schedule fixes. Release 0.2.0 has it too.
- **Symptom:** a first schedule whose hours have not begun uncrosses an operator's closing auction. Earlier hours then make that day continuous again.
- **Cause:** a market that a first schedule has closed awaits its hours, whatever phase it had.
- **Attempt:** the rule of [schedule_change_reopens_closed_day](schedule_change_reopens_closed_day.md) covered it, but caused
  [corrected_first_schedule_stays_closed](corrected_first_schedule_stays_closed.md), whose fix brought it back.
- **Fix:** a first schedule logs the close of an operator's closing auction with the time of the operator's phase, as it does after an operator's close.
- **Tests:** `stays_closed_with_a_corrected_first_schedule_after_a_closing_uncross` in `lotus-partition`. The exhaustive test of schedule changes no longer exempts this case.
