# After a clock step, a restarted client can take its predecessor's report as an outcome

Status: open

- **Found by** the review of [an earlier fix](rust_stale_position_wrong_outcome.md), and shown by a test of the Rust library. Python chooses its ids alike.
- **Symptom.** A request gets the report of an earlier process's request, instead of `Voided`. The client's clock must have gone back so that the new process
  starts among the ids that the old one used after its last save, a window of one microsecond per request. The request must also be sent, and its
  connection lost, before the partition's first `ReplayComplete`.
  A client that uses the session [between two connections](lost_request_takes_other_clients_outcome.md) can repeat an id too, without a clock step.
- **Cause.** Only the clock separates the ids of two processes until then, and a replayed report was matched by its id alone.
- **Partial fix.** In a replay, both libraries also compare the report's type, symbol and order id with the request. Once the process has sent
  a replace, they ignore the order id for cancels and status requests, which can be answered under an earlier one. They ignore the symbol for mass requests.
- **What remains.** The predecessor's request with the same id was also alike in those fields. If it was identical, no client can do better: it sends and receives the same
  bytes whether its own request or the predecessor's has caused the report. Two designs were built in the Rust library and discarded:
  - Starting at least 2^20 above the saved id passes the expected-failure test, and breaks `continues_from_a_saved_position`. Two processes that start from one position,
    100 and 500 ms after it, then get the same ids without any clock step. It also puts the ids ahead of the clock, so a later client without a position gets `Invalid`.
  - Stopping the session with the request in doubt, when the first replay has a matching report, breaks
    `takes_a_report_under_an_earlier_id_as_the_outcome_of_a_cancel_behind_a_replace`. A plain failover just after the start would stop a program with a correct clock.
- **Rejected unbuilt.**
  - Holding requests until `ReplayComplete` makes cancels wait for the replay, which the manual rules out.
  - A report's timestamp is on the leader's clock, so comparing it can void an executed request.
  - The ledger knows where the reports of the last connection begin, but not those of earlier ones. An exact match needs the login epoch in each report, which changes the protocol.
- **Tests.** `takes_no_report_of_another_order_as_an_outcome_after_a_clock_step` and `known_issue_clock_step_repeats_request_id` in
  `crates/lotus-client/tests/client/outcomes.rs`, and `test_takes_no_report_of_another_order_as_an_outcome_in_a_replay`.
