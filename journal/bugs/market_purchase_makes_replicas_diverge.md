# A market purchase has another outcome on a replica that has restarted

- **Found by** the independent test of the controls area.
- **Symptom.** A market purchase with cancel-resting exceeded both `max_order_notional` and the partition's credit. The leader rejected it with a report, and a restarted replica declined it without one, so their report numbers differed.
- **Cause.** The credit check ran `can_buy_above` before the preparations. That read `firm_depths`, a cache that no snapshot has, and counted the firm's own offers if it was missing.
- **Fix.** From rules version 5 `can_buy_above` reads no cache: `scan_offers` visits the offers in the order's way, at most `max_fills_per_order`, and only if an allowed offer is above the limit. The firm is charged for the visits. Reordering the checks was rejected, because it leaves [the next caller](purchase_at_close_stops_restarted_replicas.md) exposed. Version 4 keeps both the check and the lifetime of a depth, since either change renumbers healthy logs. A snapshot is due at `SetRules(5)`, so that a later restart replays none of those commands.
  What remains: [under a leader of 0.4.0](market_purchase_diverges_before_finalization.md) the bug can occur, and a replay of such a command of version 4 can differ from what was published. The log does not say which answer the leader gave. An amendment that pins it was not built.
- **Test.** `rejects_a_purchase_beyond_the_credit_of_the_partition_with_and_without_a_cached_depth` in `crates/lotus-ledger/src/tests/market_purchases.rs`.
