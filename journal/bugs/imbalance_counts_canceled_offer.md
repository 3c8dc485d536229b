# An indicative price counts offers that the uncross cancels

Status: fixed within bounds on the work of an indication

- **Found by:** the independent test with a record of clients' requests. Release 0.2.0 has it too.
- **Symptom:** the feed indicated 199,000 at 101, and the unchanged book uncrossed 1,000 at 109.
- **Cause:** only the uncross applied `max_order_notional` at the auction price.
- **Attempt, built and undone:** each indication valued the offers as an uncross does, and chose the price again without each one that would be canceled.
  It matched the uncross on 100,000 random books. The independent test of that fix then found worse bugs:
  - With 60,000 such offers, the partition refused 25% of another instrument's orders throughout the auction, and with 180,000 it refused 99%.
  - A replay repeats every search, so a restart after a 25 s auction took 12.4 s instead of 1.8 s.
  - The uncross checks the collar before each cancel. The indication did not, and showed a price for an auction that was then extended.
- **Fix:** from rules version 4 the limit is checked only at entry, so the indication and the uncross are one function. The cost is that an auction can
  raise a sale's value by the width of its collar, which the rule book states. An index of the offers by their highest allowed price would have kept the
  old rule, at a cost for every order.
- **Test:** `uncrosses_at_the_indicated_price_and_quantity_from_rules_version_4` in `lotus-ledger`.
- **Second fix:** the uncross cancels an order that its firm's credit limit does not cover at the auction price, and from rules version 5 [again one above `max_order_notional`](auction_sale_exceeds_order_notional.md).
  From that version an indication takes the steps of the uncross with the same code, including the collar before each, and omits an order where that would cancel it. The price search subtracts the omitted orders.
  Two bounds prevent the refusals and the slow replays of the first attempt:
  - It ends after four steps of 64 orders without an omission. The cheapest offers come first, and they gain the most value.
  - Each omission needs a price search, so a partition has 500 per second of log time, and 32 at once. A bound for each book would let one firm multiply the work by the number of instruments.

  Cost: each indication values up to 256 orders, and the searches take at most about 8% of a partition's time, by their reductions.
  `indicates_the_price_and_quantity_that_remain_after_the_cancels_of_the_uncross` compares the two on 3,000 random books under both limits.
- **What remains:** beyond those bounds an indication counts such an order. The uncross then publishes the indicative price of the remaining orders, so the last one on the feed is that of the trades, but members cannot react to it.
  - Extending the auction after such a cancel would give members time. But any firm could then delay an opening or a close by two minutes, at no risk, with a low limit of its own. The end of the day allows no extension.
  - **No complete fix exists** while a limit is in effect once it is confirmed, no uncross trades above it, and an auction ends on time. Two runs are equal up to the last indication. In one of them the offer's firm
    then lowers `max_order_notional`, or uses its credit in another instrument. The book is unchanged in both, the indication is the same, and the uncrosses must differ.
  - `known_issue_imbalance_counts_canceled_offer` in `crates/lotus-ledger/src/tests/auction_prices.rs` exceeds each bound by one order, and is expected to fail.
