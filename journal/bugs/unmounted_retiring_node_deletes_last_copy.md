# The last copy of some history was deleted after its node had started once without its volume

**Found by.** The independent test of the standby area.

**Symptom.** The retiring replica was dropped without `--accept-data-loss`, and the node deleted its files when it returned with
them.

**Cause.** [The answer of an empty retiring replica](emptied_retiring_node_blocks_healing.md) also counted for a lost gap,
which makes the other replicas ready.

**Fix.** It counts only for an expiry, which does not await a dead retiring node either. Cost: if the disk is really gone, the
operator must accept the loss.

**Test.** `counts_no_gap_as_lost_while_a_retiring_replica_is_empty` in
`crates/lotus-replication/src/simulation/tests/retention.rs`.
