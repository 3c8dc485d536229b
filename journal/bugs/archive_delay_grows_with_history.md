# Open: `archive_delay_grows_with_history`

- **Found by:** the independent test of the endurance area.
- **Symptom:** The copy of a closed day starts 120 ms later for each earlier day that is retained, without bound by default.
- **Cause:** `Retention::start_work` in crates/lotus-partition/src/retention.rs creates a `ClosedDays` with a `finished_count` of 0 for every new goal. It inspects each earlier copy again, with a pause of 120 ms after each.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/endurance/archive_delay_grows_with_history.py`, which is expected to fail.
