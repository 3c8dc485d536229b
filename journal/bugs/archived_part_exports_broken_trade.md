# An archived part exported a trade that a later part broke

**Found by.** The independent test of the operations area.

**Symptom.** Trade, `cut-journal`, `break-trade`, `end-day`: the export of part 1 listed the trade as standing.

**Cause.** The export searched only its own directory for breaks.

**Fix.** It replays the later parts beside that directory up to the end of the day. If the day's end is not there, it
warns that later breaks are unknown. Cost: exporting every one of n parts replays the day about n/2 times.

**Test.** `exports_no_trade_that_a_later_part_of_the_day_breaks` in `crates/lotus/tests/members/storage/copies.rs`.
