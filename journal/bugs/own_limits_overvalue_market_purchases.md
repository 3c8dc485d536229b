# A firm's own limits reject market purchases at prices that they cannot reach

- **Found by** the independent test of the controls area.
- **Symptom.** A market purchase was valued at a distant offer, although market protection or an iceberg's hidden quantity kept it from that price.
- **Cause.** The firm's limits and credit used `iterate_reachable_orders`, an upper bound for cancel jobs. The operator's limit had another valuation.
- **Fix.** From rules version 5 all of them use `scan_offers`.
- **Test.** `values_a_purchase_for_own_limits_and_credit_only_at_prices_that_it_reaches` in `crates/lotus-ledger/src/tests/market_purchases.rs`.
