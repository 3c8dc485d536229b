# A replica with a hung disk never answered requests for history

**Found by.** The independent tests of the storage area and, as `subscriber_hangs_at_hung_disk`, of the feed area.

**Symptom.** Snapshots and retransmissions waited without end, while heartbeats kept the clients at that replica.

**Cause.** Their jobs blocked in a read, and nothing told the feed thread.

**Fix.** While a job has run for over 200 ms, the scheduler makes an idle replica write to the disk. Once a write has been pending
for two election timeouts, all waiting tasks fail as unavailable. A time limit was rejected, because it would fail a long replay
on every replica. The probe alone missed a disk on which only reads hang, so a system call that has been opening or reading an
archive's file for 2 s has the same effect. It also makes a leader hand over whose replay waits. The cost is up to five syncs a
second on an otherwise idle node.

**Test.** `rejects_requests_for_history_while_the_disk_of_a_quiet_replica_hangs` in `crates/lotus-sim/src/tests/feed_thread.rs`,
and `rejects_a_snapshot_whose_read_hangs_while_writes_complete` in `crates/lotus/tests/members/feed.rs`.
