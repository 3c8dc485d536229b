# Two incomplete survivors elect no leader and refuse a forced recovery

Status: fixed

- **Found by:** seeds 9520235153 and 9520594174 of `lotus sim --mode group`, 2 of a million. It was not shown on real processes.
- **Symptom:** after earlier faults, the third replica crashes while one survivor backfills and the other catches up. The group makes no progress, and both refuse a forced recovery.
- **Cause:** the lagging replica's uncommitted entries lay in the other's gap. It waited for the dead voter, which might have confirmed them.
- **Fix:** the [terms in the source's snapshot](../snapshot-terms.md) decide which of them are committed, and the wait is deleted.
- **Test:** `catches_up_from_a_backfilling_survivor_after_the_third_replica_has_failed` in `lotus-replication`.
