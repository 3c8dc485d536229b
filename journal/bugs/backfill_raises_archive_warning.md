# A backfill raised the warning that a closed day is not archived

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** while an emptied node backfilled, `lotus status` warned that it "lacks entry N". In a restored cluster, it warned that a copy belonged to the old cluster.
- **Cause:** every failed step of archiving counted as a failure for the operator. A backfilling replica lacks the day's entries, and does not know yet
  that the periods which a restore has linked precede its history.
- **Fix:** while entries await a backfill, those two errors are reported only once their number has not changed for 30 s.
- **Cost:** the warning for a backfill that has stalled comes 30 s later.
- **Test:** `reports_a_day_that_awaits_a_backfill_only_once_that_has_stalled` in `crates/lotus-sim/src/tests/retention.rs`. It has no linked copy; that case is unverified, because the reproducing script did not show it again before the fix.
