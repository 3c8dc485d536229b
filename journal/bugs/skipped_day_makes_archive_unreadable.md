# A partition skipped a day on which others had traded, and its archive could not be read

- **Found by:** the independent test of the operations area.
- **Symptom:** after a restart of all nodes, `journal export` failed for that day, because one partition had no copy.
- **Cause:** that of `restart_forgets_missed_end_day.md`.
- **Fix:** the same file on each node, which has the opened days.
- **Test:** `ends_a_missed_day_that_another_partition_has_opened_before_a_restart_of_all_nodes` in `lotus-sim`.
