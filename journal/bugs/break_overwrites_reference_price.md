# A break overwrote a newer reference price

- **Found by:** the independent test of the rules area.
- **Symptom:** a reference price that was set while `break-trade` replayed the day was lost.
- **Cause:** the command carries prices from its replay, and only an event voided it. Setting a price has no event.
- **Fix:** the new command `AttemptBreak` (format 3) carries the partition's count of price changes, and a later change
  voids it. Comparing prices would miss an operator who confirms the broken trade's price.
- **Test:** `keeps_a_reference_price_that_an_operator_sets_during_the_replay` in `lotus-partition`.
