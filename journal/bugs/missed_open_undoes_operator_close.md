# A missed open undid an operator's later close

- **Found by:** the independent test of the market area.
- **Symptom:** `phase closed` succeeded on a returning partition, which then opened and traded.
- **Cause:** the wait of `returning_partition_follows_old_schedule.md` held overdue transitions, but not operators'
  requests.
- **Fix:** `phase` and `end-day` are proposed only once every due transition is applied. Halts do not wait.
- **Test:** `applies_a_waiting_request_after_the_transitions_that_an_outage_has_delayed` in `lotus-sim`.
