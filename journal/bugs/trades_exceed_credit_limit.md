# An auction sale or a stop trades past the credit limit

Status: fixed

- **Found by:** reading; the manual stated it as a limit.
- **Symptom:** with a grant of 500, offers that counted 300 traded for 600 in an auction. A stop sale at 5 met a bid of 11, and a stop buy
  followed a wider `market_protection`.
- **Cause:** the credit was checked only at entry, and these orders have no upper price bound then.
- **Fix:** a triggered stop, and each offer below the auction price, is valued again just before it trades, and canceled with `CreditLimit`
  if the grant does not cover the difference. The reference model fails on any trade that raises an exposure above its grant, and on a needless cancel.
- **Rejected, by reasoning:**
  - Valuing a sale at the widest collar costs 60% more credit, and is no bound: the reference price moves, and can be missing.
  - Valuing the offers at each indicative price [has been built and undone](imbalance_counts_canceled_offer.md), because it blocked the partition.
  - Extending the auction lets one firm delay or void a close, by setting itself a low limit.
- **Cost:** the indicative price counts an offer that the uncross may cancel. Its owner could cancel it at the same moment, so that gives no new means of manipulation.
  A cancel can raise the price and need another pass over the offers. From the fifth pass on, a scope that has lost an offer loses all that the price exceeds, so one firm cannot cause a pass for each tick.
- **Tests:** `cancels_a_triggered_stop_*` and `cancels_the_offers_that_the_credit_does_not_cover_at_the_auction_price` in `lotus-ledger`.
