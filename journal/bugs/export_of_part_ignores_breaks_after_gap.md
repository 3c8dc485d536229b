# The export of an intact part listed trades that were broken after a gap

**Found by.** A lead of the independent test of the operations area.

**Symptom.** If a later part of the day was missing or in pieces, the export warned, but listed a trade whose break was in the archive.

**Cause.** The search for breaks stopped at the first part that was not intact.

**Fix.** It then reads all later pieces and parts, as [the export of a piece](export_of_piece_ignores_later_breaks.md) does. The warning stays.

**Test.** `exports_no_trade_that_a_later_part_of_the_day_breaks` in `crates/lotus/tests/members/storage/copies.rs`.
