# The end of the day abandoned an operator's auction

- **Found by:** the independent test of the core area.
- **Symptom:** a delayed closing auction did not trade, although no node was down.
- **Cause:** a market phase other than closed counted as evidence of an outage.
- **Fix:** lateness decides instead, as in `extended_close_trades_after_outage.md`.
- **Test:** `uncrosses_at_the_end_of_the_day_only_if_that_is_on_time` in `lotus-partition`.
