# Requests for credit saturate an idle cluster

- **Found by** the independent test of the sizes area.
- **Symptom.** With 64 partitions and 100 firms that used 80% of their credit limits, an otherwise idle cluster refused orders and logins for good.
- **Cause.** A partition that was low on credit asked every peer every 200 ms, although none had any to give: 2 million messages per second.
- **Fix.** Under [the allocation policy](../credit-allocation.md), only a refusal or a change of the ledger causes a request, and one step of the scan stops after 64 requests. Reminders are batched per peer. Cost: credit that a peer frees later may be fetched only after a refusal.
- **Test.** `sends_nothing_while_every_partition_is_low_on_credit` and `makes_all_unused_credit_available_after_random_orders` in `crates/lotus-sim/src/tests/credit/allocation.rs`.
