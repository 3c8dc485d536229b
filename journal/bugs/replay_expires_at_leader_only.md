# A session's replay skipped reports that only the leader had removed

- **Found by** the independent test of the clients and connectors, together with [the subscribers' case](subscriber_stops_at_one_expired_replica.md).
- **Symptom.** The leader's node had a lower `retained_days` than the other replicas. A session that was away got `ReportsExpired`, or over FIX
  `Reports expired`, instead of a fill that both others retained.
- **Cause.** Only the leader answered a session's replay, from its own history, and each node applies its own retention.
- **Fix.** Before it reports an expiry, the leader asks the other voters for each chunk. They answer from their committed log, with the same scans and rates, and only
  within the same generation. One whose history starts no earlier than the leader's says so at once, so equal settings cost two round trips. The leader then skips only
  what all of them lack.
  - An earlier attempt made the protocol page name the leader's retention. That weakened the promise, and was undone.
  - Waiting for a silent replica without a limit was rejected: with one node down, no session with an expired position could enter an order.
    The leader skips a replica that it has suspected for 4 s, whose [disk has hung](slow_write_expires_retained_reports.md) for as long, or that has no answer after 30 s. Reports that only such a replica retains count as expired, which is [an open bug](silent_replica_expires_retained_reports.md).
  - Cost: a replay from an expired position, and that session's orders, wait that long for a replica that [may retain more](standby_crash_blocks_new_logins.md). The peer protocol has one more frame.
- **Tests.** `replays_the_reports_that_only_the_leader_has_removed` and `replays_the_reports_that_only_a_paused_replica_retains_unless_it_stays_silent` in
  `crates/lotus-sim/src/tests/retention.rs`.
