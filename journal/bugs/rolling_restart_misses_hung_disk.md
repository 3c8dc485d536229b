# With more than three nodes, `rolling-restart` stopped a node beside an idle hung disk

**Found by.** The independent test of the storage area.

**Symptom.** The probe showed the stall in one partition, of which the restarted node had no replica.

**Cause.** The command read each replica's own state, and ignored the probe of a node without a partition.

**Fix.** A stall in any group, or a failed probe, counts for every group of that node.

**Test.** `restarts_no_node_beside_an_idle_hung_disk_whose_probed_partition_it_lacks` in
`crates/lotus/tests/members/node_commands.rs`.
