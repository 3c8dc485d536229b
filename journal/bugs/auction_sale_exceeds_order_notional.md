# An uncross traded a sale for far more than `max_order_notional`

Status: fixed

- **Found by** a review of the manual's stated limits.
- **Symptom.** Under a limit of 1,000, an offer of 100 at 1 traded at 500 in a first opening auction.
- **Cause.** Rules version 4 checks the limit only at entry, to close [the wrong indicative price](imbalance_counts_canceled_offer.md).
- **Fix.** From rules version 5, the pass that checks the credit at the auction price also checks this limit, and cancels with `PriceProtection`. Unlike 0.3.0 it covers auction-only orders and a firm's own limits,
  and an indicative price for the remaining orders precedes the trades. The earlier indications omit such an order only [within bounds](imbalance_counts_canceled_offer.md). That is the lesser harm: any member can cancel just before the uncross too, and a trade is final.
  These were rejected:
  - Canceling at each indication lets any member remove others' offers with a bid that it withdraws.
  - Valuing a sale at the widest collar on entry has no bound without a reference price, and misses offers that already rest.
  - Giving each offer a highest price makes the supply fall as the price rises. The price search is then no longer binary, and the earlier attempt at that cost a partition up to 99% of its orders.
- **Cost.** Every uncross visits the sales below its price, 64 in a step, which it did only under a credit limit.
- **Test.** `cancels_a_sale_above_max_order_notional_and_indicates_the_rest_from_rules_version_5` in `crates/lotus-ledger/src/tests/auction_prices.rs`. The checker requires exactly these cancels.
