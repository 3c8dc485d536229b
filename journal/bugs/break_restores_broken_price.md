# A break restored the price of a broken trade

- **Found by:** the independent test of the rules area.
- **Symptom:** after a cut and retention, the closing price was that of a trade broken earlier.
- **Cause:** a replay that started within the day took its snapshot's last price as final.
- **Fix:** a later break supplies the prices before the replay, or makes them unknown. If unknown prices are needed, the
  search starts again in the archived parts, and fails explicitly without them.
- **Test:** `restores_no_price_of_a_broken_trade_that_precedes_the_retained_history` in `lotus-partition`.
