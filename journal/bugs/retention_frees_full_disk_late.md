# Open: `retention_frees_full_disk_late`

- **Found by:** the independent test of the endurance area.
- **Symptom:** On a full disk, `set retained_days` removes no day until it has checked all of them, and orders are refused meanwhile.
- **Cause:** `Retention::start_work` in crates/lotus-partition/src/retention.rs takes a new `RetentionGoal` only after a pass over every retained day has ended, and `ClosedDays::run_step` removes only the days under the boundary with which its pass has started. Each step is followed by a pause of 120 ms, and with an `archive_directory` a step reads back only 512 KiB. The first removal thus waits for the whole history at 4 MB/s for each replica: by calculation, about 14 hours for 250 days of 10 GB on a node, although the oldest day has expired after 4 minutes.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/endurance/retention_frees_full_disk_late.py`, which is expected to fail.
