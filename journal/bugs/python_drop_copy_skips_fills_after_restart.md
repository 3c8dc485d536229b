# A Python drop copy skipped reports after a restart on a later day

**Found by.** The independent test of the connectors area, from the code.

**Symptom.** A partition that had had no report before the stop resumed at the new day, without the reports in between.

**Cause.** The only position was the number in each report, so such a partition had none.

**Fix.** `get_last_numbers` also has the position at which each partition's stream started. A program must save that instead
of the reports' numbers. The Rust subscriber already had `Subscribed`.

**Test.** `test_drop_copy_resumes_a_partition_without_reports_on_a_later_day` in `python/tests/test_cluster.py`.
