# A shard without the replica answered for its gate

- **Found by** the independent test of [the query of the gate](handover_after_outage_trades_disconnected_orders.md).
- **Symptom.** With three or more threads, the second leader after an outage still filled overdue orders.
- **Cause.** Every shard with partitions gets each presence frame. One without the replica opened its own gate at an answer, never closed it, and later answered queries with it.
- **Fix.** Only the shard with the replica handles either message, and a removed replica's gate closes.
- **Test.** `cancels_before_the_second_leader_after_an_outage_accepts_an_order` in `lotus-sim`, on four threads.
