# The feed caps an auction's quantities at 2^64 - 1

Status: open

- **Found by** the fix of [the capped values of `RiskState`](risk_state_caps_large_values.md).
- **Symptom.** `FeedImbalance` and `FeedUncrossed` state 2^64 - 1 for a larger quantity. The price, the trades and the reports are exact.
  It takes the extended range, limits that allow orders of 10^15 shares, and 18,447 such orders on one side of one auction.
- **Cause.** The book sums quantities in 128 bits, and the messages have 64.
- **No fix was built.** Appended `*_excess` fields, as in `RiskState`, need two more sums in the event that every order writes, and programs for 0.4.0 would still read the capped ones.
  Rejecting the order that would pass the cap needs a total of each side on the path of every order, and would let one firm close a book to the others.
- **Test.** `known_issue_feed_caps_auction_quantities` in `lotus-ledger` is expected to fail.
