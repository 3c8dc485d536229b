# A held order was sequenced nine lifetimes after its call

**Found by.** The independent test of the clients area.

**Symptom.** With a lifetime of 20 ms and a login of 400 ms, an order was accepted after 180 ms.

**Cause.** Its expiry used the upper bound of the gateway's clock, which is too high by up to the duration of the login.
Rust's `Client::submit` did the same.

**Fix.** A request that has waited for a login uses the lower bound, in both libraries. Its remaining lifetime must then
cover a round trip instead of one way.

**Test.** `test_counts_a_slow_login_against_the_lifetime_of_a_held_order` in `python/tests/test_requests.py`.
`counts_the_wait_for_a_login_against_the_lifetime` in `crates/lotus-client/tests/client/sockets.rs`. That test expected the
upper bound, and so the bug; it now expects the lower one, with the same tolerance.
