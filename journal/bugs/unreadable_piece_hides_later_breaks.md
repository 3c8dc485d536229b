# One unreadable piece of a day hid the trade breaks in the others

- **Found by:** a review of the fix for the export of pieces.
- **Symptom:** the export warned about one directory, and listed a trade that another, readable one breaks.
- **Cause:** the search for breaks ended at the first error.
- **Fix:** it tries every later directory, and then reports the first error.
- **Test:** `exports_no_trade_that_a_later_part_of_the_day_breaks` in `crates/lotus/tests/members/storage/copies.rs`.
