# A drained node blocked the healing of the control group

- **Found by:** the independent test of the cluster area.
- **Symptom:** With the last node of one zone drained, a dead control voter of another zone was never replaced.
- **Cause:** The planner dropped every draining or dead voter from its candidates, and then found too few zones.
- **Fix:** If that selection fails, it keeps the voters whose zones have no usable node, and replaces the others. The replicas
  change voters by the same steps as before.
- **Test:** `heals_the_control_group_while_the_last_node_of_another_zone_is_drained` in
  `crates/lotus-placement/src/planner/tests.rs`.
