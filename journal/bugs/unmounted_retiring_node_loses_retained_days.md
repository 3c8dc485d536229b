# One start without its volume releases the only replica that retains a day

- **Found by** the independent test of drains. It is what remains of [an earlier bug](healing_deletes_days_of_longer_retention.md).
- **Symptom.** One zone retains every day, and the others none. Its node dies, is replaced, and starts once with an empty data directory. Its replica is released, and it deletes day 1 when the volume is back.
- **Cause.** The answer of an empty retiring replica confirms an expired gap. The replacement then starts its history after the gap, which cannot be undone.
- **Fix.** That answer still permits the expiry, but leaves the gap unconfirmed and the first index unchanged.
  `expires_a_gap_although_a_retiring_replica_is_empty` required the faulty step, and now requires it only after the release.
- **Cost.** If the replacement retains more than its peers hold, a node whose disk is really gone stays `retiring` until `--accept-data-loss`, like a dead one.
- **Test.** `keeps_retained_days_although_a_retiring_node_starts_without_its_volume` in `crates/lotus-sim/src/tests/readiness.rs`.
