# Open: `replace_waits_beside_second_dead_node`

- **Found by:** the independent test of the consensus area.
- **Symptom:** With five replicas and two dead nodes, `lotus admin replace` waits for its whole timeout, an hour by default, and names no cause.
- **Cause:** healing moves the votes as soon as the new node runs, so `check_destinations` (crates/lotus/src/commands/admin/nodes.rs) finds no group with node 0 as a target voter. The retiring replicas stay until every target voter is ready (`is_replaced` in planner/mod.rs), which needs node 1.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/consensus/replace_waits_beside_second_dead_node.py`, which is expected to fail.
