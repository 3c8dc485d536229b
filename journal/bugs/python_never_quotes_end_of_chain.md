# Python's `send_quotes` let the end of an option chain expire

- **Found by:** the independent test of the user area.
- **Symptom:** Python's `send_quotes` lets its own requests expire, so an idle venue refuses most of an option chain on every call.
- **Cause:** python/src/lotus_exchange/failover.py, `FailoverSession._submit_batch` gives all parts one expiry of 10 ms and only then encodes them, at about 4 ms each. session.py, `Session.send_quotes` has already encoded them once to validate them, and discards those bytes.
- **Fix:** the call encodes the entries of every part once, before their lifetime starts, and sends those bytes. That also halves its work.
- **Test:** `test_encodes_no_quote_entry_within_the_lifetime_of_its_request` in `python/tests/test_requests.py`.
