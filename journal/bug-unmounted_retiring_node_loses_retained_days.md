# One start without its volume releases the only replica that retains a day

Status: open

- **Found by** the independent test of drains. It is what remains of [an earlier bug](bug-healing_deletes_days_of_longer_retention.md).
- **Symptom.** One zone retains every day, and the others none. Its node dies, is replaced, and starts once with an empty data directory. Its replica is released, and it deletes day 1 when the volume is back.
- **Cause.** The answer of an empty retiring replica confirms an expired gap. The replacement then starts its history after the gap, which cannot be undone.
- **Attempt.** That answer still permitted the expiry, but left the gap unconfirmed and skipped `SetFirstIndex`. This kept the day, but
  `expires_a_gap_although_a_retiring_replica_is_empty` failed: the replica became ready with first index 1 instead of 1200.
  A node whose disk is really gone would also stay `retiring` until `--accept-data-loss`.
- **Test.** `known_issue_unmounted_retiring_node_loses_retained_days` in `crates/lotus-sim/src/tests/readiness.rs`.
