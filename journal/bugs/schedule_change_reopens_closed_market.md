# A schedule change reopened a market that was closed early

- **Found by:** the independent test of the rules area.
- **Symptom:** later opening hours made a closed market trade at once.
- **Cause:** the new calendar decided whether the old one's last transition was within a day.
- **Fix:** the ledger records the scheduled day's phase (format 3). Until that day's scheduled end or the next local
  date, no transition reopens it or returns it to an opening phase.
- **Test:** `keeps_the_phase_of_a_started_day_under_later_opening_hours` in `lotus-partition`.
