# `admin trace` denied an order of a part that retention had removed

**Found by.** The independent test of the operations area.

**Symptom.** After two cuts, an order that was filled that day was reported as absent since day 1.

**Cause.** Unlike `trade-file` and `break-trade`, the trace replayed only the data directory.

**Fix.** If the retained history starts within a searched day, the trace starts in that day's archived parts, on the job queue that
may hang with the archive. The answer for an absent order names retention as a possible cause.

**Test.** `traces_and_lists_the_trades_of_an_archived_part_also_after_a_restore` in `crates/lotus/tests/members/storage/mod.rs`.
