# A closing auction of the first session after midnight blocks the open of that date

Status: fixed

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue has traded since its creation on an earlier date. After `phase closing-auction` at 00:20, no schedule that is set within its hours opens that date.
- **Cause:** each partition inferred from timestamps whether an operator's phase was meant for the current date.
- **Fix:** the venue no longer guesses. A schedule that would reopen a manually closed market is refused until the operator adds
  `--start now` or `--start next-day`. See [issued trading days](../issued-trading-days.md).
- **Test:** `asks_before_a_schedule_reopens_a_market_that_an_operator_has_closed` in `lotus-days`.
