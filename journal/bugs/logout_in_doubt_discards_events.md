# A request in doubt made `Client::log_out` discard the other outcomes

- **Found by** the independent test of the logons.
- **Symptom.** 2 of 281 calls during kills and pauses returned `InDoubt`. That error has no events, and no replay repeats a refusal, so other requests never got their outcome.
- **Cause.** [An earlier fix](logout_drops_outcomes.md) reused the error of `submit`, although `log_out` consumes the client. It also waited only for the login timeout of
  400 ms, which is less than a failover may take.
- **Fix.** The error is `InDoubtAtLogout`, with every such request, the events and the position. The wait is 2 s longer. Python needs no change: each request has its own future,
  and `close` fails only those without an outcome.
- **Cost.** A `match` over all variants of `ClientError` needs another arm. A logout during an outage can take 2 s longer.
- **Tests.** `returns_the_known_outcomes_from_a_logout_with_a_request_in_doubt` and `awaits_an_outcome_at_the_logout_for_longer_than_a_failover` in `lotus-client`.
