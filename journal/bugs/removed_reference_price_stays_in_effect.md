# A removed reference price still centered the price band

- **Found by:** the independent test of the manual area.
- **Symptom:** After `apply-files` had removed a wrong `reference_price`, orders were still rejected as outside its band.
- **Cause:** Leaders logged a command only for a price that was present.
- **Fix:** They now log the new command `RemoveInitialPrice`. It clears the book's price if the instrument has never traded and
  that price is still the listed one, so another price that an operator has set stays.
- **Test:** `removes_the_price_band_with_the_reference_price` in `crates/lotus/tests/members/reference_data.rs`.
