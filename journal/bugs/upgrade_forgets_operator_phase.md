# On the date of the upgrade, new hours reopen a day that an operator has closed

Status: fixed

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** under release 0.2.0, an operator opened and closed the market outside its hours. After the upgrade on that date, earlier hours reopened it.
- **Cause:** each partition inferred from timestamps whether an operator's phase was meant for the current date.
- **Fix:** the venue no longer guesses. A schedule that would reopen a manually closed market is refused until the operator adds
  `--start now` or `--start next-day`. See [issued trading days](../issued-trading-days.md).
- **Test:** `asks_before_a_new_schedule_reopens_a_market_that_an_earlier_format_has_closed` in `lotus-days`.
