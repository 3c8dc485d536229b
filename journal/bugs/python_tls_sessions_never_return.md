# A thousand Python sessions over TLS never logged in again

**Found by.** The independent test of the overload area.

**Symptom.** Fewer than 100 were connected 40 s after their gateway was killed.

**Cause.** All handshakes advanced in step on one event loop, so each exceeded `login_timeout`, and the retries kept it so.

**Fix.** An event loop runs 16 TLS attempts at a time, as the Rust poller does, and the timeout starts with the attempt.
Sessions with a request go first. An attempt stops counting after 100 ms, so a silent node cannot block the others. All 1,000
returned in 6 s in one run.

**Test.** `test_starts_sixteen_unanswered_tls_handshakes_per_100_ms` in `python/tests/test_requests.py`.
