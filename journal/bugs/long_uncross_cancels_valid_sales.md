# An uncross of over four passes canceled sales within `max_order_notional`

Status: fixed

- **Found by** a review of the fix of [auction_sale_exceeds_order_notional](auction_sale_exceeds_order_notional.md).
- **Symptom.** A firm had offers that exceeded its limit one tick apart. After the fourth rise of the price it also lost ten offers of one share, with `PriceProtection`.
- **Cause.** Each cancel can raise the price and need another pass. To bound the passes, the fifth canceled every sale of a firm that had lost one. The manual states that only for credit.
- **Fix.** From the fifth pass on, a pass visits every offer and keeps the highest price that each allows in a heap. A rise of the price then cancels exactly the offers that it passes.
  Building the heap in the first pass would have made every uncross visit the offers that do not cross.
- **Cost.** Such an uncross visits the whole side, usually twice, and needs about 80 bytes for each offer meanwhile.
- **Test.** `cancels_offers_that_exceed_max_order_notional_one_tick_apart_in_a_bounded_number_of_passes` in `lotus-ledger`. Rounding had broken its chain after a few offers; it now has all 2,000.
  The checker no longer excuses any such cancel.
