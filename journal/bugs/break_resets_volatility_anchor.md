# A break discarded the volatility anchor

- **Found by:** the independent test of the rules area.
- **Symptom:** after trades at 100, 105 and 110 and a break of the second, 121 traded without an auction.
- **Cause:** every break cleared the anchor.
- **Fix:** `AttemptBreak` (format 3) clears it only if it has the trade's price, started while that trade was the
  reference price, and the price before was another.
- **Test:** `keeps_the_volatility_anchor_unless_it_came_from_the_broken_trade` in `lotus-partition`.
