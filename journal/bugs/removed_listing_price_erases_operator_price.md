# Removing a listed price erased an operator's equal price

- **Found by:** the independent test of the administration area.
- **Symptom:** The instrument had no price band afterwards.
- **Cause:** The [fix for removed prices](removed_reference_price_stays_in_effect.md) compared values to infer who had set the
  price.
- **Fix:** Under format 3 the ledger records which instruments have a price from an operator. A price from an earlier format is
  still judged by its value.
- **Test:** `keeps_the_price_band_at_a_new_tick_size_and_under_an_operators_equal_price` in
  `crates/lotus/tests/members/reference_data.rs`.
