# The example market maker hung without the permission to set quote limits

- **Found by:** the independent test of the user area.
- **Symptom:** With a sponsored client's login, the example market maker never quotes, prints no error, and ignores SIGTERM and Ctrl-C.
- **Cause:** python/examples/market_maker.py, `repeat_request` repeats a permanent rejection (`NotPermitted`) like a refusal, and `MarketMaker.quote_until` reads `stop` only after it.
- **Fix:** a rejection ends the program with its reason, as does a quote that is not permitted. It catches a signal only while it quotes, and only the first, so a signal also ends any other wait.
- **Test:** `test_market_maker_exits_if_its_login_may_not_set_quote_limits` in `python/tests/test_cluster.py`.
