# A new venue that was closed before any order stays closed at a first schedule

Status: fixed

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue is created and closed. Hours that have already begun on that date leave it closed, although it has never traded.
- **Cause:** each partition inferred from timestamps whether an operator's phase was meant for the current date.
- **Fix:** the venue no longer guesses. A schedule that would reopen a manually closed market is refused until the operator adds
  `--start now` or `--start next-day`. See [issued trading days](../issued-trading-days.md).
- **Test:** `asks_before_a_schedule_reopens_a_market_that_an_operator_has_closed` in `lotus-days`.
