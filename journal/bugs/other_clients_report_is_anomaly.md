# `SessionState` reported a protocol violation for another client's request

- **Found by** the independent test of the connectors.
- **Symptom.** After `lotus order` had used the session, the replay of its report came with `UnexpectedResponse`.
- **Cause.** Every request id from the first own one on counted as the session's own.
- **Fix.** A replayed report is an anomaly only if this client has assigned its id and already has an outcome for it.
- **Limit.** If another client repeats the id of a refused request, its report still looks like a second outcome. That is [an open bug](reused_refused_id_is_anomaly.md).
- **Tests.** `takes_no_report_of_a_client_between_two_connections_as_an_outcome_or_anomaly` and `surfaces_a_replayed_report_of_a_refused_request_as_an_anomaly` in `lotus-client`.
