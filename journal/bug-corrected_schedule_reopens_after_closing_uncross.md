# A corrected first schedule reopens a day after its closing uncross

Status: open

- **Found by:** the independent test of the later schedule fixes. Release 0.2.0 has it too.
- **Symptom:** a first schedule whose hours have not begun uncrosses an operator's closing auction. Earlier hours then make that day continuous again.
- **Cause:** a market that a first schedule has closed awaits its hours, whatever phase it had.
- **Attempt:** the rule of [schedule_change_reopens_closed_day](bug-schedule_change_reopens_closed_day.md) covered it, but caused
  [corrected_first_schedule_stays_closed](bug-corrected_first_schedule_stays_closed.md), whose fix brought it back. Treating a closing auction as an operator's close is untried.
- **Test:** `known_issue_corrected_schedule_reopens_after_closing_uncross` in `lotus-partition`, which is expected to fail. The exhaustive test of schedule changes exempts this case.
