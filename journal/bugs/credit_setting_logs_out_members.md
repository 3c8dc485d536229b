# The first credit limit of a venue logged members out

- **Found by** the independent test of sizes.
- **Symptom.** With 5 million quotes, `set max_traded_notional` stopped all nodes for seconds. They missed their heartbeats and ended their sessions.
- **Cause.** `start_tracking` inserted every live order into a map without yielding.
- **Fix.** The scan yields under every rules version, and from version 5 it is [logged in steps](first_credit_limit_stalls_partitions.md). No session ends, and the longest gap between acknowledgements was 0.3 s, in which the partitions confirmed the limit.
- **Test.** The case "default credit limit" of `bounds_the_cost_of_each_entry` in `lotus-ledger`.
