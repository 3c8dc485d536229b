# `SessionState` reports an anomaly if another client reuses an unjournaled request id

Status: fixed

- **Found by** the independent test of outcomes, as `reused_unjournaled_id_is_anomaly`. It is what remains of [an earlier bug](other_clients_report_is_anomaly.md).
- **Symptom.** The session's ids are ahead of the clock, and its last request was invalid, refused or voided. `lotus order` uses the same id, and the replay of its report comes with
  `UnexpectedResponse`. The report is still passed on, and is not taken for an outcome.
- **Cause.** The venue does not remember that id, and the library cannot tell the report from a second outcome.
- **Fix.** [The gateway issues request ids](../request-ids.md). Another client is issued other ids, so a report with the id of a refused request is always a real anomaly.
- **Test.** `takes_no_report_of_a_client_between_two_connections_as_an_outcome_or_anomaly` in `crates/lotus-client/tests/client/outcomes.rs`.
