# Open: `restarted_node_with_gap_stays_unready`

- **Found by:** reading the readiness rule; an independent test then showed it.
- **Symptom:** A restarted node with a gap that only a dead peer can fill answers 503 on `/ready` while that peer is down, although it votes and serves orders.
- **Cause:** `is_restoring` (crates/lotus-replication/src/consensus/reporting.rs) counts the gaps at the end of Recovery unless every voting peer is `Backfilling`, which a dead one is not. The fix of unfillable_gap_withdraws_all_gateways kept that rule on purpose, because the dead peer can hold the last copy.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/remainders/restarted_node_with_gap_stays_unready.py`, which is expected to fail.
