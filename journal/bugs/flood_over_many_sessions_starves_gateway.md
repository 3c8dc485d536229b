# A flood over many sessions starved the other firms at a gateway

- **Found by** the independent test of the overload area.
- **Symptom.** While one firm flooded over 170 sessions, all of another firm's orders got `DeadlineExpired`.
- **Cause.** Connections took turns, so an order waited for the backlog of every flooding session.
- **Fix.** A firm's sessions with over 1 KiB of unread input share one turn. That alone left 0% accepted, because
  the driver also read the sockets in turn; it now reads those with a backlog last. Other sessions never wait, so
  the firm's kill switch passes. Pausing or logging out the flooding sessions would block their cancels or cancel
  their orders.
- **Test.** `reads_another_firms_request_before_the_backlogs_of_a_firm_with_many_sessions` in
  crates/lotus-sim/src/tests/requests.rs.
