# A stop was activated although its trade had been broken

Status: fixed

- **Found by** a review of the fix of [cascade_skips_triggered_stops](cascade_skips_triggered_stops.md).
- **Symptom.** An erroneous order traded and started a volatility auction, during which the operator broke its trades. The stops that only those had reached were activated after the auction.
- **Cause.** An interrupted cascade kept only the range of its prices.
- **Fix.** It also keeps its first sequence number and the number of trades at each price. A break removes its trade and narrows the range. A stop that was activated before the break stays so.
- **Cost.** In a partition with a waiting stop, each trade updates one entry of a reused vector. The snapshot of version 5 changes.
- **Test.** `activates_no_stop_after_an_auction_that_only_broken_trades_have_reached` in `lotus-ledger`. The reference book keeps the trades of each stop instead.
