# The export of a piece of a day listed trades that were broken later

**Found by.** A lead of the independent test of the operations area.

**Symptom.** The trades of `incomplete-day-N-part-M` included a void one, without a warning.

**Cause.** Only the name of an intact part led to the later parts.

**Fix.** The export of a piece reads the breaks in the later pieces and parts of its day, and warns if it cannot read one.

**Test.** `exports_no_trade_that_a_later_part_of_the_day_breaks` in `crates/lotus/tests/members/storage/copies.rs`.
