# A refused login ended the live connection while a stream was opening

- **Found by** an existing test of the simulator, when an unrelated job shifted its random numbers. The unchanged code failed 8 of 80 seeds.
- **Symptom.** That of [`refused_login_displaces_live_connection`](refused_login_displaces_live_connection.md), although the leader was running.
- **Cause.** The gateway checked a report number only on an open stream, and that one's fence was still in flight.
- **Fix.** The login waits for an opening stream as for a slow leader, and then sends the number. It does not wait once a fence has timed out,
  so a leader that cannot serve does not keep delaying logins.
- **Cost.** Such a login waits for the fence, at most 200 ms, and up to 5 ms more before it sends the number.
- **Test.** `keeps_the_live_connection_at_another_gateway_when_a_slow_leader_refuses_a_claim` in `lotus-sim` runs 24 seeds instead of 4.
