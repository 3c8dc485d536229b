# After an accepted loss, healing the next dead node blocked backups and replays again

**Found by.** The independent test of the standby area.

**Symptom.** All replicas went from `lost` back to `missing`, and waited for the dead node, which had the same gap.

**Cause.** A replica forgot that node's answer while it awaited the new replica's, and the new replica could not ask it.

**Fix.** Once a gap has been lost, no node can gain its entries, so the answers stay valid. A replica keeps them, and passes them
on with its own. [A later fix](restart_reopens_accepted_gap.md) also stores them.

**Test.** `remembers_that_a_dead_replica_lacks_a_lost_gap_while_it_awaits_a_new_one` and
`learns_from_a_peer_that_a_dead_replica_lacks_a_lost_gap` in `crates/lotus-replication/src/simulation/tests/retention.rs`.
