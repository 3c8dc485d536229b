# Open: `example_market_maker_hangs_when_not_permitted`

- **Found by:** the independent test of the user area.
- **Symptom:** With a sponsored client's login, the example market maker never quotes, prints no error, and ignores SIGTERM and Ctrl-C.
- **Cause:** python/examples/market_maker.py, `repeat_request` repeats a permanent rejection (`NotPermitted`) like a refusal, and `MarketMaker.quote_until` reads `stop` only after it.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/user/example_market_maker_hangs_when_not_permitted.py`, which is expected to fail.
