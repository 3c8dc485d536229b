# A replica that was paused during an earlier cut let its partition trade without a revocation

- **Found by:** the review of [`returning_partition_waits_for_majority`](returning_partition_waits_for_majority.md), in the simulator.
- **Symptom:** a partition traded behind a cut, and one replica was paused. The cut ended, the other two were killed, and a firm was
  revoked. All three returned behind another cut, and traded without the revocation.
- **Cause:** one replica's [observation of trading without a majority](paused_quorum_waits_for_control_majority.md) ended the wait
  for all, although the others had reached a majority since.
- **Fix:** most of the partition's voters must report that observation. They include one of any quorum that has reached a majority
  since, and that one has dropped its observation.
  - *Cost:* a partition that trades without a majority also waits if two of its replicas restart at once. The peer protocol changes.
- **Test:** `waits_for_a_revocation_although_a_replica_was_paused_during_an_earlier_cut` in `lotus-sim`.
