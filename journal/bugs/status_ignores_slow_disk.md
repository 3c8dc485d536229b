# The status called a node stoppable beside a disk that stalls at every write

- **Found by:** the independent test of the replication area.
- **Symptom:** With syncs of 0.9 s on one idle standby, most calls of `lotus status` listed all nodes as stoppable. After a healthy one was stopped, orders were refused.
- **Cause:** A replica is `Stalled` only while a write is overdue, so between two [probes](status_ignores_idle_hung_disk.md) it was `Ready`.
- **Fix:** A replica reports `is_disk_slow` from a stalled write until one completes within `election_timeout`, and is probed until then. The status's quorums exclude its node. Elections and placement are unchanged. So is `/ready`, which fails only while a write is overdue: if all disks were slow, the lasting state would withdraw every gateway. A disk whose syncs take between `order_deadline` and `election_timeout` still counts as working.
- **Second cause,** found by a flaky run of the test: the slow node itself was stoppable only while none of its replicas was `Stalled`. Their writes can be out of phase, so that was sometimes never. A node with a slow disk now counts like one with a hung disk: a group that survives no failure does not spare it.
- **Test:** `calls_no_node_stoppable_between_the_probes_of_a_slow_disk`. It used to allow the slow node in the list, and now requires an empty list throughout.
