# Open: `restart_during_growth_exposes_zone`

- **Found by:** the independent test of the consensus area.
- **Symptom:** A restart of one node during `set replicas=5` leaves four voters for a whole backfill, and a zone's loss then stops the partition.
- **Cause:** `plan_step` (crates/lotus-replication/src/consensus/membership.rs) promotes the fourth voter while any voter is unavailable. Once that has returned, `may_join` makes the fifth wait for its whole history, and no step returns to three voters.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/consensus/restart_during_growth_exposes_zone.py`, which is expected to fail.
