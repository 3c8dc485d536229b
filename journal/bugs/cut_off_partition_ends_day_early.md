# Open: `cut_off_partition_ends_day_early`

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** A cut-off partition expires its day orders at a close that the operator has postponed.
- **Cause:** a partition follows its issued day without the control group, and no day opens again after its end (`enter_stage` in crates/lotus-days/src/progress.rs).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/admitted/cut_off_partition_ends_day_early.py`, which is expected to fail.
