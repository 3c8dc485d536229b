# An indicative price counted offers that the uncross cancels

- **Found by:** the independent test with a record of clients' requests. Release 0.2.0 has it too.
- **Symptom:** the feed indicated 199,000 at 101, and the unchanged book uncrossed 1,000 at 109.
- **Cause:** only the uncross applied `max_order_notional` at the auction price.
- **Fix:** since format 3, an indicative price values the offers as an uncross does, and is chosen again without each one that would be canceled.
  The checker cancels them in a copy of its reference book. Logs of earlier formats replay unchanged.
- **Cost:** each indicative price visits the offers below it, in slices, while the partition's later commands wait. 37,000 offers took 3.8 ms
  in a test build on a busy host. It read only level totals before.
- **Tests:** `indicates_the_auction_result_without_the_offers_that_the_uncross_cancels` and `pauses_the_check_of_the_offers_below_an_indicative_price`
  in `lotus-ledger`, and `indicates_the_auction_price_without_the_sales_that_exceed_the_notional_limit` in `lotus-sim`.
