# A restarted replica that regained the leadership stopped its partition

- **Found by:** the review of the fixes of trading days.
- **Symptom:** with neither majority reachable, a partition traded until a restarted replica led it.
- **Cause:** the start of a node counts as an outage, although the partition has had none.
- **Fix:** the records and days of a replica that is synchronized and has had no outage since then replace those of a majority. That
  replica could have led without a wait.
- **Test:** `trades_on_replicas_that_restart_in_turn_without_a_majority` in `lotus-sim`.
