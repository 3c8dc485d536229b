# A blocking client that was called rarely failed over too late

**Found by.** The independent test of the clients area.

**Symptom.** With a call every 800 ms and a grace period of 1 s, a paused gateway cost the client its orders.

**Cause.** A call advanced a timeout by one of its four steps, so the heartbeat, its timeout and the next login took about
eight calls.

**Fix.** Fewer nonblocking calls would not suffice: three take 2.4 s. So a `receive` that follows a pause of over 50 ms sends
a heartbeat that would fall due during another such pause, and waits for its reply or for the first attempts of a failover.
The cost is that this call can exceed its timeout: normally by a round trip once per heartbeat interval, and by at most 2 s.
More frequent callers never wait.

**Test.** `leaves_a_silent_gateway_within_one_call_after_a_pause` in `crates/lotus-client/tests/client/sockets.rs`.
