# Retention freed a full disk only after reading the whole history

- **Found by:** the independent test of the endurance area.
- **Symptom:** On a full disk, `set retained_days` removes no day until it has checked all of them, and orders are refused meanwhile.
- **Cause:** `Retention::start_work` in crates/lotus-partition/src/retention.rs takes a new `RetentionGoal` only after a pass over every retained day has ended, and `ClosedDays::run_step` removes only the days under the boundary with which its pass has started. Each step is followed by a pause of 120 ms, and with an `archive_directory` a step reads back only 512 KiB. The first removal thus waits for the whole history at 4 MB/s for each replica: by calculation, about 14 hours for 250 days of 10 GB on a node, although the oldest day has expired after 4 minutes.
- **Fix:** A new goal replaces the running pass after its current step, and the new pass keeps the verified index and the unfinished copy. So the oldest day is removed one exchange of reports after most replicas have read it back. Only steps that move 512 KiB [are paced](archive_delay_grows_with_history.md), and on a critical disk at 10 ms instead of 120, because no order waits for it. Pacing by a share of each step's duration was rejected: a fast disk would then copy at hundreds of MB/s beside the log's syncs.
- **Test:** `removes_the_oldest_day_before_it_has_read_back_the_later_ones` in the simulator. Its days are small, so either half of the fix passes it; it was also run with every step paced.
