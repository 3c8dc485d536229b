# Open: `two_failures_stop_control_group`

- **Found by:** the independent test of the consensus area.
- **Symptom:** With five replicas, two failed nodes stop the control group, so that no login can be revoked.
- **Cause:** `Draft::repair_control_group` (crates/lotus-placement/src/planner/repair.rs) shrinks the group to three target voters, of which one is the dead node 2. While node 2 is dead it never grows again, because `select_with_irreplaceable_voters` applies only if some voter is replaceable.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/consensus/two_failures_stop_control_group.py`, which is expected to fail.
