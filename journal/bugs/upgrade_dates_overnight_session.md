# The upgrade from 0.1.0 counts as the opening of an overnight session

Status: fixed

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue of 0.1.0 without a schedule is upgraded and closed. A first schedule whose hours have begun on that date leaves it closed.
- **Cause:** each partition inferred from timestamps whether an operator's phase was meant for the current date.
- **Fix:** the venue no longer guesses. A schedule that would reopen a manually closed market is refused until the operator adds
  `--start now` or `--start next-day`. See [issued trading days](../issued-trading-days.md).
- **Test:** `asks_before_a_new_schedule_reopens_a_market_that_an_earlier_format_has_closed` in `lotus-days`.
