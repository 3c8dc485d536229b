# A hung read in one partition blocked the replays of another

- **Found by** the independent test of the record of requests.
- **Symptom.** A node led two partitions, and a read of the first one's files hung. A session of the second got no replay, and a refusal for every order.
- **Cause.** The partitions share the job threads. The second job never started, so its partition saw no hung read and kept its leader.
- **Fix.** The leader [asks the other replicas when a scan is overdue](slow_leader_disk_blocks_session.md), whether or not its job has started.
  The threads are still shared, so that node's other jobs in the same queue wait for the read.
- **Test.** `replays_from_a_standby_while_the_scan_of_the_leader_is_overdue` in `crates/lotus-sim/src/tests/hung_disks.rs`.
