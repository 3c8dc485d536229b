# A blocking subscriber that was called rarely never changed replica

**Found by.** The independent test of the clients and connectors.

**Symptom.** With TLS and a `receive` every 6 s, it got no message after its replica was killed.

**Cause.** Only `Client` had the fix of `blocking_client_misses_failover`, so each handshake missed the login limit of 5 s.

**Fix.** After a pause, `Subscriber::receive` and `StreamSubscriber::poll` wait until every channel has a responding node.
While a channel has none, that costs a wait as long as the pause, and at most 2 s. Python runs its connections in tasks and
needs no change.

**Test.** `resumes_a_subscription_within_one_call_after_a_pause` and `starts_a_soup_channel_within_one_call_after_a_pause` in
`crates/lotus-client/tests/client/blocking.rs`.
