# The example market maker exceeded its inventory limit

- **Found by:** the independent test of the clients area.
- **Symptom:** The example market maker buys 600 lots under its inventory limit of 500 if a fill crosses its next mass quote.
- **Cause:** `Series.create_entry` (python/examples/market_maker.py) counts only the reported fills, and a quote's quantity is the open one "whatever the earlier quote has traded". The example of 0.3.0 sent replaces, whose quantity includes the fills. quotes.md gives a maker no way to make a quote depend on what has traded.
- **Fix:** a side's quantity is at most what the limit leaves after the last applied quote has traded completely. It is also at most half of the remaining allowance, because
  the side would otherwise alternate between a quote and none. The manual gives makers that rule.
- **Test:** `test_stays_within_the_inventory_limit_whenever_its_bids_are_filled` in `python/tests/test_market_maker.py`, for every timing of the fills in seven rounds.
