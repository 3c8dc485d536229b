# Both libraries gave a lost request the report of another client's request

- **Found by** the independent test of the connectors.
- **Symptom.** A cancel of order 2 was lost, and another client of the session canceled order 1 during the outage. The first call returned that `Canceled`.
- **Cause.** The other client continued at the venue's highest request id plus one, which was the lost request's. A report's content was compared only in the first replay.
- **Fix.** It is compared in every replay. Requests that are alike remain part of [an open bug](clock_step_repeats_request_id.md).
- **Tests.** `takes_no_report_of_a_client_between_two_connections_as_an_outcome_or_anomaly` in `lotus-client`, and
  `test_takes_no_report_of_another_order_as_an_outcome_in_a_replay`.
