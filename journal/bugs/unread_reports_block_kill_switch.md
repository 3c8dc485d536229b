# A session that stopped reading blocked its firm's cancels

- **Found by** the independent test of the clients area.
- **Symptom.** Another session's cancel and kill switch were refused as `Overloaded`.
- **Cause.** An executed cancel kept its slot in the firm's window until its report was written to the client.
- **Fix.** The slot is freed when the report reaches the gateway. A limit for each connection now bounds its
  requests in flight.
- **Test.** `frees_the_window_of_executed_cancels_whose_reports_are_unread` in
  crates/lotus-sim/src/tests/requests.rs.
