# A trace showed a filled order as rejected if retention removed its day during the search

- **Found by:** the independent test of the operator's runbook.
- **Symptom:** `admin trace` printed the state `rejected` without any report.
- **Cause:** the first pass found the order, and the second, which collects the reports, started at a later snapshot. A new snapshot or a backfill could move the start too.
- **Fix:** the search starts again unless both passes start at the same indexes.
- **Test:** `traces_from_one_start_if_retention_removes_a_day_between_the_passes` in `crates/lotus-partition/src/history/archiving_tests.rs`.
