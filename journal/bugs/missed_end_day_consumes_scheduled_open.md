# A partition that had missed `end-day` stayed closed for the next scheduled day

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** it applied the next day's open to the old day, and then ended that.
- **Cause:** it guessed whether an overdue transition preceded the operator's end from whether another partition had opened a later
  day.
- **Fix:** the ledger and the heartbeats carry the time of that end, and only earlier transitions precede it.
- **Test:** `opens_the_next_day_if_the_missed_end_by_an_operator_precedes_the_scheduled_open` in `lotus-partition`.
