# `lotus order new` used up its retries during its own replay

**Found by.** The independent test of the clients area.

**Symptom.** With 600,000 earlier reports, every run exited with 4 and blamed the disk.

**Cause.** The gateway holds orders during a replay. The retries ended first, and did not read the socket between attempts.

**Fix.** After a refusal, the command reads the replay to its end. That attempt uses no retry, and the time between replayed
reports, up to 500 ms each, does not count against the staleness limit. A slow login or a stalled replay still does. The
first attempt goes at once, because it makes the gateway attach that partition first.

**Test.** `uses_no_retry_for_an_order_that_is_refused_during_the_replay` in `crates/lotus/tests/members/commands.rs`.
