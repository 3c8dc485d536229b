# A gateway that resumed from a pause restarted the timeout of cancel on disconnect

**Found by.** The independent test of the clients and connectors.

**Symptom.** With a grace period of 3 s, a client closed during a pause of 4 s. Its orders were canceled at 10.1 s instead of 7 s.

**Cause.** The close got the failover timeout from when the gateway read it.

**Fix.** That timeout starts 1 s after the gateway last ran, which is the latest start that its lease would have had if the pause
had continued, and never before the login. A close that is read over 100 ms after the resumption may be the member's own, and
also keeps a whole grace period. A pause of the whole cluster still counts from its end, because a leader extends every lease
that started before its own outage ended. A connection that the gateway has asked to move keeps the whole timeout.

**Test.** `counts_the_timeout_of_a_close_around_a_pause_from_the_right_event` in `crates/lotus-sim/src/tests/disconnect.rs`.
