# A corrected first schedule did not open a market that the wrong one had closed

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** after an operator's `phase continuous`, a first schedule with later hours closed the market. Its correction then opened nothing on that date.
- **Cause:** [the rule for a change](schedule_change_reopens_closed_day.md) took that close for the operator's. This regression was never released.
- **Fix:** a scheduled close after the operator's phase and outside a scheduled day limits no later opening. If the operator has closed the market first,
  the first schedule logs its close with the time of the operator's phase.
- **Test:** `opens_with_a_corrected_first_schedule_unless_an_operator_has_closed_the_day` in `lotus-partition`. The test of all sequences had forbidden
  that opening, and now requires it.
