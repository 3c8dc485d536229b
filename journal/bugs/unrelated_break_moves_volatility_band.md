# Breaking an unrelated trade moves the volatility band

- **Found by** the independent test of the rules area.
- **Symptom.** One order filled at 99 and at 100 under an anchor of 100. The break of the second fill removed the anchor, and a trade followed 18% from it.
- **Cause.** The anchor's trade was recognized by its price and time, and all fills of one entry have the same time.
- **Fix.** The search for the break also follows the sequence numbers at which anchors were removed, so it knows which trades precede the anchor. It names the anchor's time only if the trade is the last of those. Only the proposed command changes, so this needs no rules version, unlike a sequence number in the book's anchor.
- **Test.** `keeps_the_volatility_anchor_if_a_later_fill_of_its_first_order_is_broken` in `lotus-partition`.
