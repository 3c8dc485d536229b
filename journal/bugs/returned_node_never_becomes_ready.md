# Open: `returned_node_never_becomes_ready`

- **Found by:** the independent test of the consensus area.
- **Symptom:** A node that returns after healing stays in Recovery, and `/ready` answers 503, for as long as another node is down.
- **Cause:** the control group has removed node 0 from its voters, and the layout keeps that replica as retiring until the move settles, which needs node 2. The leader sends a nonmember nothing, so clause 5 of `advance_recovery` (crates/lotus-replication/src/consensus/recovery.rs) never holds. The replica's own log still makes it a voter, so `is_learner` (reporting.rs) is false and `check_restoration` fails.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/consensus/returned_node_never_becomes_ready.py`, which is expected to fail.
