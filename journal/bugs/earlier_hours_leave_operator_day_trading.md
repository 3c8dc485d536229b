# Earlier hours did not end a day that an operator had opened

- **Found by:** the independent test of the venue.
- **Symptom:** the market kept trading beyond the new end of the day, and a day order that should have expired traded.
- **Cause:** a change ended the day only if the schedule had a phase for it.
- **Fix:** [the rule for a change](schedule_change_reopens_closed_day.md) also counts an operator's day.
- **Test:** `keeps_the_rules_of_a_change_after_every_sequence_of_calendars_and_operator_commands` in `lotus-partition`.
