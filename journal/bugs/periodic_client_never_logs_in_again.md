# A blocking client that was called rarely never logged in after an outage

**Found by.** The independent test of the clients and connectors.

**Symptom.** With TLS and a `receive` every 6 s, each attempt after a restart of the venue ended with `Closed`, and cancel on
disconnect removed the order.

**Cause.** A call after a pause waited only for the first six attempts. Later handshakes advanced by one step per call, and
missed the login limit of 5 s.

**Fix.** Such a call also waits for later attempts. The cost during an outage is a wait as long as the pause, and at most 2
s. A fixed 2 s would let failed attempts queue events faster than a slow application takes them.

**Test.** `logs_in_within_one_call_after_an_outage_that_outlasts_the_failover_attempts` in
`crates/lotus-client/tests/client/blocking.rs`.
