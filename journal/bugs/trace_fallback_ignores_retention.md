# A trace denied a retained order while another replica backfilled

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** with unequal `retained_days` and one emptied disk, 3 of 20 traces found no order.
- **Cause:** only the first attempt [preferred the longest history](trace_denies_order_that_peers_retain.md). After its failure, the most current replica answered.
- **Fix:** each attempt selects among the remaining replicas.
- **Test:** `traces_on_the_next_longest_history_if_the_longest_fails` in `lotus-admin`.
