# Open: `cut_off_partition_ends_day_early`

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** A cut-off partition expires its day orders at a close that the operator has postponed.
- **Cause:** a partition follows its issued day without the control group, and no day opens again after its end (`enter_stage` in crates/lotus-days/src/progress.rs).
- **Fix:** none was built, because each gives up more than it gains. The partition observes the same whether the close was postponed or the control group is down, and it must close on time in the second case.
  The command already fails and names the partition.
  - A recall before later hours would make the command fail without any effect. The cut-off partition's members would then get the same early close, and so would all others. A stopped partition cannot be told from one that is
    cut off, so the close could no longer be postponed during an outage, which is when that is needed. `keeps_a_day_whose_end_was_postponed_twice_during_one_outage` requires it.
  - A partition could wait at its close until it hears from the control group. Every partition would then miss its closing uncross while that group is down.
  - It could close on time, keep its day orders, and reopen on its return. Its closing auction would have traded already, the day would close twice, and trade files would wait for the control group.
- **Test:** `tests/known-issues/admitted/cut_off_partition_ends_day_early.py`, which is expected to fail.
