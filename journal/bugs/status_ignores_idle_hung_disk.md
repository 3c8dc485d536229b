# The status ignored the hung disk of an idle node

- **Found by:** the independent test of the consensus area.
- **Symptom:** Without orders, a node with a hung disk stayed ready, and the other two stoppable.
- **Cause:** A replica notices a hang only when it writes, and only `drain` and `rolling-restart` made it write.
- **Fix:** Each node probes its log once a second, which writes only if that is idle. One stalled replica excludes all replicas of its node from the status's quorums. That costs an idle node one small synced write per second and thread. A node without any partition writes to a nameless file instead, and is not ready while the last such write has taken over `election_timeout`. Probing its replica of the control group was rejected, because it may have none.
- **Test:** `notices_the_hung_disk_of_an_idle_node_unasked`, `notices_the_hung_disk_of_a_node_without_partitions_unasked`.
