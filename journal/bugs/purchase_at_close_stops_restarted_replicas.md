# A market purchase at the close stops the replicas that have restarted

- **Found by** the independent test of the ledger area.
- **Symptom.** A market purchase arrived as continuous trading ended. The leader rejected it with `NotionalLimit`, and restarted standbys with `AuctionInProgress`, so they stopped as `output_differs`.
- **Cause.** The preparation ran in the old phase and built no depth. The check ran in the new one, and used a depth only if an earlier order had left it in the cache.
- **Fix.** That of [the same cache in the credit check](market_purchase_makes_replicas_diverge.md), from rules version 5, with the same remainder for version 4. A purchase that cannot trade is valued at the best offer.
- **Test.** `rejects_a_purchase_at_the_close_with_and_without_a_cached_depth` in `crates/lotus-ledger/src/tests/market_purchases.rs`.
