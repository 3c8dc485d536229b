# After `end-day` timed out, one partition traded the day that another had ended

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** a day order of the ended day traded, with all nodes up.
- **Cause:** only a repetition of the request after its commit told the other partitions.
- **Fix:** the request is logged as `EndRequestedDay`, and the ledger stores its day, so every leader spreads it. It adds a command and
  a snapshot field to format 3.
- **Test:** `ends_a_missed_day_although_the_operators_request_is_not_repeated` in `lotus-sim`.
