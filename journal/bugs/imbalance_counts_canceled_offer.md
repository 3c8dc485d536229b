# An indicative price counts offers that the uncross cancels

Status: open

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
- **What remains:** the uncross cancels an order that its firm's credit limit does not cover at the auction price, and from rules version 5 [again one above `max_order_notional`](auction_sale_exceeds_order_notional.md).
  It then publishes the indicative price of the remaining orders, so the last one on the feed is that of the trades. But members cannot react to it, and the earlier ones count the order.
  - Valuing the offers at each indication has the cost above, and is not sufficient: an order in another instrument can use the credit between the last indication and the uncross, with this book unchanged.
    Only reserving credit at the highest possible price would be, which has no bound without a collar.
  - Extending the auction after such a cancel would give members time. But any firm could then delay an opening or a close by two minutes, at no risk, with a low limit of its own. The end of the day allows no extension.
  - **No complete fix exists** while a limit is in effect once it is confirmed, no uncross trades above it, and an auction ends on time. Two runs are equal up to the last indication. In one of them the offer's firm
    then lowers `max_order_notional`, or uses its credit in another instrument. The book is unchanged in both, the indication is the same, and the uncrosses must differ.
  - That does not cover an offer that already exceeds its limit at the indication, as in the test. These were examined for that case, and not built. An index of the offers by their highest price finds the excluded ones
    without a visit of the others, but each indication still costs one step for each of them, and up to one price search, so the refusals above return. It cannot cover credit, which a firm's orders share.
    An exact indication only for small books would be wrong again once any member adds orders.
  - `known_issue_imbalance_counts_canceled_offer` in `crates/lotus-ledger/src/tests/auction_prices.rs` compares the last indication before the uncross, and is expected to fail.
