# Two incomplete survivors elect no leader and refuse a forced recovery

Status: open

- **Found by:** seeds 9520235153 and 9520594174 of `lotus sim --mode group`, 2 of a million. It was not shown on real processes.
- **Symptom:** after earlier faults, the third replica crashes while one survivor backfills and the other catches up. The group makes no progress, and both refuse a forced recovery.
- **Cause:** not determined. The backfilling replica lacks some older entries, which may be those that the catch-up needs.
- **Attempt:** none.
- **Test:** `known_issue_backfilling_survivor_blocks_catch_up` in `lotus-replication`, which is expected to fail.
