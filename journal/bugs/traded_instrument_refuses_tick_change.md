# An obsolete listed price prevented a new tick size

- **Found by:** the independent test of the fixes in the administration area.
- **Symptom:** `list-instrument` demanded a new `--reference-price` for an instrument that had traded, on which it has no effect.
- **Cause:** the [fix that keeps the price band](tick_size_change_removes_price_band.md) is in the control group, which knows no trades.
- **Fix:** the command asks the replicas, and removes a listed price that is off the new tick if the instrument has traded. Keeping the
  price was rejected, because the files and backups with such a row do not load.
- **Test:** `changes_the_tick_size_of_a_traded_instrument_whatever_its_listed_price` in `crates/lotus/tests/members/reference_data.rs`.
