# A refused login ended the live connection when a leader was slow

- **Found by** the independent test of the record area.
- **Symptom.** A login with an unknown report number got `InvalidReportNumber`, and the live connection at that
  gateway got `Superseded`.
- **Cause.** The gateway waited only half an order deadline for the check of the report numbers.
- **Fix.** The login waits up to 2 s more for a leader whose node is still heard from, and so is slow and not
  unavailable. A leader that is silent for two peer heartbeats and a round trip is left to the check in the attach:
  waiting for it would let one unavailable partition delay the others. If the session has a connection at the gateway,
  or a leader has announced a refusal, the login waits for every leader whose stream stays open. Cost: a login with a
  position in a partition whose leader has just paused waits for up to about 30 ms instead of 2.5 ms.
- **Test.** `keeps_the_live_connection_when_a_slow_leader_refuses_a_claim`,
  `keeps_the_live_connection_at_another_gateway_when_a_slow_leader_refuses_a_claim` and
  `accepts_a_login_within_three_heartbeat_intervals_although_the_leader_of_a_claim_is_paused` in
  crates/lotus-sim/src/tests/logins.rs.
