# The console called an order ended whose replace a restore had undone

Status: fixed

- **Found by** the independent test of the fix of [the listed order](console_misses_order_after_self_trade_prevention.md).
- **Symptom.** A page that had stayed open across a restore answered "the order has ended", while the order rested at its earlier price.
- **Cause.** A search that did not find the order at the index of its listing had the result of an ended order.
- **Fix.** That case cancels only the exact listed order, and otherwise asks for a new listing.
- **Test.** `neither_follows_nor_calls_ended_the_order_of_a_listing_of_another_history` in `lotus-partition`.
