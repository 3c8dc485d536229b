# After a clock step, a restarted client can take its predecessor's report as an outcome

Status: open

- **Found by** the review of [an earlier fix](bug-rust_stale_position_wrong_outcome.md), and shown by a test of the Rust library. Python chooses its ids alike.
- **Symptom.** A request gets the report of an earlier process's request, instead of `Voided`. The client's clock must have gone back so that the new process
  starts among the ids that the old one used after its last save, a window of one microsecond per request. The request must also be sent, and its
  connection lost, before the partition's first `ReplayComplete`.
- **Cause.** Only the clock separates the ids of two processes until then, and a replayed report is matched by its id alone.
- **No fix was built.** Holding requests until `ReplayComplete` would make cancels wait for the replay, which the manual rules out. Comparing the order id voids
  a cancel wrongly after a failed replace. An exact match needs the login epoch in each report, which changes the protocol.
- **Test.** `known_issue_clock_step_repeats_request_id` in `crates/lotus-client/tests/client/outcomes.rs`.
