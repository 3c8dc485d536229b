# Open: `example_market_maker_exceeds_inventory_limit`

- **Found by:** the independent test of the clients area.
- **Symptom:** The example market maker buys 600 lots under its inventory limit of 500 if a fill crosses its next mass quote.
- **Cause:** `Series.create_entry` (python/examples/market_maker.py) counts only the reported fills, and a quote's quantity is the open one "whatever the earlier quote has traded". The example of 0.3.0 sent replaces, whose quantity includes the fills. quotes.md gives a maker no way to make a quote depend on what has traded.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/clients/example_market_maker_exceeds_inventory_limit.py`, which is expected to fail.
