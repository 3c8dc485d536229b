# A waiting end-day traded an auction that should have been abandoned

- **Found by:** the independent test of the market area.
- **Symptom:** the closing auction uncrossed long after the scheduled end of the day.
- **Cause:** that of `missed_open_undoes_operator_close.md`: the request overtook the overdue end of day.
- **Fix:** the same.
- **Test:** `applies_a_waiting_request_after_the_transitions_that_an_outage_has_delayed` in `lotus-sim`.
