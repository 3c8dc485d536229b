# An uncross trades a sale for far more than `max_order_notional`

Status: open

- **Found by** a review of the manual's stated limits.
- **Symptom.** Under a limit of 1,000, an offer of 100 at 1 traded at 500 in a first opening auction.
- **Cause.** From rules version 4 the limit is checked only at entry, to close [the wrong indicative price](imbalance_counts_canceled_offer.md).
- **Fix.** None yet. These were considered, and none was built:
  - Canceling at the uncross, as 0.3.0 did, makes the indicative price wrong for every firm with that limit.
  - Canceling at each indication lets any member remove others' offers with a bid that it withdraws.
  - Valuing a sale at the widest collar on entry has no bound without a reference price, and misses offers that already rest.
  - Giving each offer a highest price makes the supply fall as the price rises. The price search is then no longer binary, and the earlier attempt at that cost a partition up to 99% of its orders.
- **Test.** The known-issue script `auction_sale_exceeds_order_notional.py`.
