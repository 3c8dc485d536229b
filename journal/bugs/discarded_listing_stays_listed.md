# An instrument stayed listed after a forced recovery had discarded its listing

- **Found by:** the review of the fixes of trading days.
- **Symptom:** its partition kept it, although the control group had no record of it.
- **Cause:** a ledger that reflects discarded records gets the surviving ones again, and none of those names the instrument.
- **Fix:** the last batch of that copy delists every instrument without a record.
- **Test:** `copies_the_surviving_records_again_to_a_ledger_that_has_discarded_ones` in `lotus-sim`.
