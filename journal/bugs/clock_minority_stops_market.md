# Open: `clock_minority_stops_market`

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** A scheduled market refuses orders after a restart of half of the nodes, with every clock right.
- **Cause:** a stage of the schedule needs a majority of all members' clocks (crates/lotus-days/src/progress.rs).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/admitted/clock_minority_stops_market.py`, which is expected to fail.
