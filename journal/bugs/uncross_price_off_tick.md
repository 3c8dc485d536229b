# An uncross traded off the tick

- **Found by:** the independent test of the rules area.
- **Symptom:** after the tick size became 0.05, an auction traded at 100.03.
- **Cause:** the reference price was used unrounded.
- **Fix:** it is rounded to the nearest tick first. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `uncrosses_at_the_tick_that_is_nearest_to_the_reference_price` in `lotus-ledger`. It runs under the rules of
  both formats, and asserts the defect for format 2.
