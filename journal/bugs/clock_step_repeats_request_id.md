# After a clock step, a restarted client can take its predecessor's report as an outcome

Status: fixed

- **Found by** the review of [an earlier fix](rust_stale_position_wrong_outcome.md), and shown by a test of the Rust library. Python chooses its ids alike.
- **Symptom.** A request gets the report of an earlier process's request, instead of `Voided`. The client's clock must have gone back so that the new process
  starts among the ids that the old one used after its last save, a window of one microsecond per request. The request must also be sent, and its
  connection lost, before the partition's first `ReplayComplete`.
  A client that uses the session [between two connections](lost_request_takes_other_clients_outcome.md) can repeat an id too, without a clock step.
- **Cause.** Only the clock separates the ids of two processes until then, and a replayed report was matched by its id alone.
- **Fix.** [The gateway issues request ids](../request-ids.md). No id comes from a clock or a saved position. The partial fix, a comparison of the type, symbol and order id of a replayed report, is deleted.
- **Test.** `takes_no_report_from_after_a_saved_position_as_an_outcome` in `crates/lotus-client/tests/client/outcomes.rs`, and `test_takes_no_report_of_the_process_that_saved_its_position_as_an_outcome`.
