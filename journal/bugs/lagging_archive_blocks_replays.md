# A leader whose archive lagged started no replay

- **Found by** the independent test of the record of requests.
- **Symptom.** The syncs of the leader's archive hung while its write-ahead log worked. After 30,000 entries, a session got no replay, and a refusal for every order.
- **Cause.** A scan captures at most 16,384 unarchived entries, so that it cannot hold the scheduler, and retried without end. The leader hands over only at 64 MiB.
- **Fix.** The leader [asks the other replicas when a scan is overdue](slow_leader_disk_blocks_session.md), counted from the first attempt to capture the log.
  Both limits are unchanged.
- **Test.** `replays_from_a_standby_while_the_archive_of_the_leader_lags` in `crates/lotus-sim/src/tests/hung_disks.rs`.
