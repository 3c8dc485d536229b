# A gap that only a dead node could fill took every gateway out of service

- **Found by:** the independent test of the replication area. No release has it.
- **Symptom:** Two survivors that both lacked a few old entries traded, but answered `/ready` with 503 until the dead node returned.
- **Cause:** The [first fix](ready_ignores_missing_history.md) for the gap of a catch-up counted every gap of a voter unless all peers reported a backfill, which a dead one does not.
- **Fix:** Damage that a running replica finds does not count, and the gap of a catch-up counts only while a reachable voter reports `Ready`. That voter has no gap, so this rule never withdraws all of a group's nodes. Cost: a peer that is rebuilding or low on space does not report whether it is complete, so beside only such peers the node is ready with its gap. The gaps at the end of Recovery [followed later](restarted_node_with_gap_stays_unready.md).
- **Test:** `is_restored_after_a_catch_up_if_only_a_dead_peer_can_fill_its_gap`.
