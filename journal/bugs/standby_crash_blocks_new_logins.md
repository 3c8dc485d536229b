# After a node's crash, a session with an expired position could not trade for 4 s

- **Found by** the independent test of the replay and client fixes.
- **Symptom.** With equal `retained_days`, a login without a position waited 4 s for the crashed replica, and again while its replacement backfilled.
  This was a regression of [fetching reports from other replicas](replay_expires_at_leader_only.md).
- **Cause.** The leader learned what a replica retained only from its answer. A backfilling replica learned of the expiry only at the end of its backfill.
- **Fix.** A replica that has removed entries announces its start index to the voters every 500 ms, so a new leader knows it too.
  That alone missed a crash just after a start, so the interval is 50 ms while a voter is suspected.
  - The leader does not wait for a suspected replica that has announced a start no earlier than its own. An announcement lasts 7 s, because a backfill can lower the start.
  - A replica with no entry before the leader's start says so at once, since the leader asks the other voters itself. The exception is a retiring replica that may
    have such entries, which only the backfill can fetch.
- **Cost.** One more peer frame, and a timer per replica. The wait of up to 4 s remains if the leader has no current announcement: the replica has failed before it
  removed the same day or during its backfill, or the leader's node has started since.
- **Tests.** `delays_no_replay_for_a_crashed_replica_with_the_same_retention` and `delays_no_replay_for_a_replica_that_backfills_later_entries` in
  `crates/lotus-sim/src/tests/retention.rs`.
