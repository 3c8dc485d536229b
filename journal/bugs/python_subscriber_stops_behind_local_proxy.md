# A Python subscriber stopped behind a tunnel on loopback

**Found by.** The independent test of the clients and connectors.

**Symptom.** It raised `ValueError` for a remote address that only the venue had listed.

**Cause.** The refusal to send a secret there without TLS counted as permanent.

**Fix.** It is a failure of that one connection, so the subscriber falls back to its configured addresses. The same holds for
a session and a listed gateway. Rust already treated it so.

**Test.** `test_treats_a_listed_address_that_needs_encryption_as_unreachable` in `python/tests/test_package.py`.
