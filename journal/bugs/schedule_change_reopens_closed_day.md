# A schedule change reopened a day that an operator had opened and closed

- **Found by:** the independent test of the venue.
- **Symptom:** corrected hours returned the day to continuous trading, or from there to an opening phase.
- **Cause:** a change compared the new calendar only with the schedule's last phase, and the ledger recorded nothing of an operator's.
- **Fix:** one rule replaces the earlier cases. A change applies the new calendar's latest transition of today only if that differs from the previous
  calendar's, and is further than the schedule or an operator has taken today's day. Format 3 stores the time of an operator's phase. An operator's
  day within the new hours becomes the scheduled day, so later transitions do not reopen it either.
- **Cost:** if an operator's day has closed but not ended, hours that have already begun leave it closed. `lotus admin phase` opens it.
- **Test:** `keeps_the_rules_of_a_change_after_every_sequence_of_calendars_and_operator_commands` in `lotus-partition` checks seven rules of the manual on all
  87,846 sequences of a first calendar and four commands, and that unrelated settings change no state. The old code also failed the last: an unrelated setting let a
  closing auction return to continuous trading.
