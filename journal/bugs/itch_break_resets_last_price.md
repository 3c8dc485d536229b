# The break of an auction trade resets the last price of ITCH readers

Status: open

- **Found by** a review of the fix of [broken auction trades](itch_counts_broken_auction_trade.md).
- **Symptom.** An auction trades at 10.00, a later trade is at 10.10, and the operator breaks a part of the auction. A reader that takes the last trade message for the last price shows 10.00 until the next trade.
- **Cause.** ITCH can break only a whole `Q`, so a new `Q` carries the rest of the auction's volume. It looks like a new trade.
- **Fix.** Open. One `Q` for each trade, or printable `C` messages, would need no correction. Either changes every auction for readers that expect its volume in one `Q`, and neither was built.
- **Test.** The known-issue script `itch_break_resets_last_price.py`.
- **Also rejected.** A trade of no shares at the last price after the new `Q` is a trade that never happened, and as a `Q` it would replace the auction's price. Breaking the last trade and sending it again changes the
  match number of a trade that stands. The native feed has no such correction.

## No fix exists for readers that expect one `Q`

Take two readers of the same bytes: one sums the printable trades that no `B` has named, and one shows the last printable trade's price. `B` is the only message that lowers a volume, and it removes a whole `Q`.
So the first reader needs a new print of the rest at the auction's price, and the second then needs a later print at the last price. That print has shares or not:

- With shares, the first reader counts them twice, unless a `B` removes the trade that stands. Under its old match number a reader that remembers broken numbers drops it again, and under a new one the member's report no longer matches.
- Without shares, it is a trade that never happened.

A venue that printed each auction trade by itself would need no correction, but cannot know at the uncross whether one will be broken. That changes every auction for the readers of 0.4.0, whose manual promises one `Q` and its replacement.

## Second reading

Verdict: holds, while the manual promises one `Q` and its replacement.

- A `Q` has no flag that keeps it from being printed, and no order of the two messages helps, because the later trade has already been sent. Keeping the old `Q` leaves the broken volume in the sum.
