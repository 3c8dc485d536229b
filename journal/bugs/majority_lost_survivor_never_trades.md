# The survivor of `force-recovery --majority-lost` never traded

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** `phase` timed out, and `status` said that the partitions lacked a quorum.
- **Cause:** the [wait for a majority](isolated_partition_trades_revoked_firm.md) counted the control group's voters in the layout,
  which a forced recovery does not change.
- **Fix:** the control group's leader reports its actual voters, and a majority of those suffices too. A partition that an operator has
  reduced to one voter needs no majority.
- **Test:** `trades_on_a_survivor_that_an_operator_has_made_the_only_voter` in `lotus-sim`.
