# `rolling-restart` stopped a node beside the hung disk of an idle cluster

**Found by.** The independent test of the core area.

**Symptom.** It restarted a node although another replica's disk had hung for seconds.

**Cause.** An idle replica notices a hang only at its next write, and only `drain` caused one.

**Fix.** It probes the disks before each node. Cost: two election timeouts per node, by default 1 s.

**Test.** `restarts_no_node_beside_the_hung_disk_of_an_idle_cluster` in `crates/lotus/tests/members/node_commands.rs`.
