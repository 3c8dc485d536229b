# A discarded day kept its name if the schedule then skipped that day

**Found by.** The independent test of the operations area.

**Symptom.** After a forced recovery, `day-000002` stayed among the real days, and its export listed void trades.

**Cause.** A superseded copy was moved only when the new history archived the same day, and a skipped day is not archived.

**Fix.** The copy of a day also moves aside the superseded copies of the days that were skipped just before it.

**Test.** `supersedes_the_copy_of_a_day_that_the_new_history_skips` in `crates/lotus-partition/src/history/archiving_tests.rs`.
