# A session's replay skips reports that only the leader has removed

Status: open

- **Found by** the independent test of the clients and connectors, together with [the subscribers' case](bug-subscriber_stops_at_one_expired_replica.md).
- **Symptom.** The leader's node has a lower `retained_days` than the other replicas. A session that was away gets `ReportsExpired`, or over FIX
  `Reports expired`, instead of a fill that both others retain. A drop copy still delivers the fill.
- **Cause.** Only the leader answers a session's replay, from its own history, and each node applies its own retention.
- **Attempt.** The protocol page was changed to name the leader's retention. That weakened the promise, and is undone.
  A fix must read the reports from another replica, and decide what to answer while one that may retain them is down. It was not built.
- **Test.** `known_issue_replay_expires_at_leader_only` in `crates/lotus-sim/src/tests/retention.rs`. It passes if a standby has the lower setting.
