# A node with a full disk could not be replaced once its peers had removed a day

- **Found by:** the independent test of the operator's procedures.
- **Symptom:** `replace` and `remove --accept-data-loss` waited until the node was killed or its disk was freed.
- **Cause:** the new replica's gap started after the full node's last entry. A gap expires only if every running holder lacks it, and that node's empty answer did not count.
- **Fix:** it counts if the replica is retiring, is stalled or no voter, and has neither committed nor archived the entry. It still proves no loss, so a peer must have expired the gap.
  Entries that the replica has committed but not archived are awaited as before.
- **Test:** `expires_a_gap_that_starts_after_the_log_of_a_retiring_replica_with_a_full_disk` in `crates/lotus-replication/src/simulation/tests/retention.rs`.
