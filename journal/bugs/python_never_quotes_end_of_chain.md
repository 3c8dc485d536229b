# Open: `python_never_quotes_end_of_chain`

- **Found by:** the independent test of the user area.
- **Symptom:** Python's `send_quotes` lets its own requests expire, so an idle venue refuses most of an option chain on every call.
- **Cause:** python/src/lotus_exchange/failover.py, `FailoverSession._submit_batch` gives all parts one expiry of 10 ms and only then encodes them, at about 4 ms each. session.py, `Session.send_quotes` has already encoded them once to validate them, and discards those bytes.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/user/python_never_quotes_end_of_chain.py`, which is expected to fail.
