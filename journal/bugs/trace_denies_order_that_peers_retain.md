# A trace denied an order that other replicas retained

- **Found by:** the independent test of the operator's runbook.
- **Symptom:** one node had a lower `retained_days`, and `admin trace` found no order of the previous day.
- **Cause:** the command asked the most current replica, for which a shorter history is no error.
- **Fix:** it asks each replica where its history starts, and prefers the earliest. That one must first reach the most current one's applied index, so that no state is stale.
- **Cost:** one more request per replica, `GET /partitions/{partition}/traces`. A replica that retains more but lags delays the command by 2 s, and is then passed over.
- **Test:** `traces_an_order_that_only_one_replica_retains` in `crates/lotus/tests/members/storage/mod.rs`.
