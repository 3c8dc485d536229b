# ITCH from recorded chunks included a break that the ledger omits

Status: fixed

- **Found by** a review of recorded history, by reading. It was not reproduced on a cluster.
- **Symptom.** After a forced recovery that keeps a trade break, an ITCH query that follows a chunk across the break
  returns positions that are one too high, or panics in `convert_sequence`.
- **Cause.** The ledger omits a renumbered break from ITCH, but did not increment `ItchState::revision`. So the chunk
  had the `TradeBroken` feed message and no `ItchBarrier`.
- **Fix.** `attempt_break` increments the revision. It is not serialized, so snapshots and logs are unchanged.
  `recording::FORMAT_VERSION` is unchanged too, so a chunk recorded before the fix still lacks the barrier.
- **Test.** `changes_the_itch_revision_when_itch_omits_a_renumbered_break` in
  crates/lotus-ledger/src/tests/renumbered_breaks.rs.
