# A refused login ended the live connection when a leader was slow

Status: open

- **Found by** the independent test of the record area.
- **Symptom.** A login with an unknown report number got `InvalidReportNumber`, and the live connection at that
  gateway got `Superseded`.
- **Cause.** The gateway waited only half an order deadline for the check of the report numbers.
- **Fix.** If the session has a connection at the gateway, or a leader has announced a refusal, the login waits up
  to 2 s more for every leader whose stream stays open. A connection at another gateway can still be displaced when
  a leader answers late: waiting for every login would let one slow partition block all of them.
- **Test.** `keeps_the_live_connection_when_a_slow_leader_refuses_a_claim` in crates/lotus-sim/src/tests/logins.rs.
  `known_issue_refused_login_displaces_live_connection` shows what remains.
