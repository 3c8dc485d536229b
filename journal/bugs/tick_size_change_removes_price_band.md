# A new tick size removed the price band

- **Found by:** the independent test of the administration area.
- **Symptom:** After `list-instrument` with a coarser tick, an untraded instrument accepted any price.
- **Cause:** The command dropped a listed price that was off the new tick. Since the [fix for removed
  prices](removed_reference_price_stays_in_effect.md), that cleared it in the book too.
- **Fix:** The command is refused until it gives a new `--reference-price`. Rounding was rejected, because a changed listed price
  overrides an operator's.
- **Test:** `keeps_the_price_band_at_a_new_tick_size_and_under_an_operators_equal_price` in
  `crates/lotus/tests/members/reference_data.rs`.
