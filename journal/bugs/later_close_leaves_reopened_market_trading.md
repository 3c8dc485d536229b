# A later end of day did not apply to a market that an operator had reopened

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** the day ended at 14:00, and an operator opened the next. At 18:20 the end was moved to 18:00, and the market kept trading.
- **Cause:** [the rule for a change](schedule_change_reopens_closed_day.md) compared the kinds of the two calendars' latest transitions, without their times.
- **Fix:** a transition that moves from before an operator's opening to after it is no repetition.
- **Test:** `applies_an_end_that_a_change_moves_after_the_opening_by_an_operator` in `lotus-partition`. The test of all sequences had forbidden that end, and now requires it.
