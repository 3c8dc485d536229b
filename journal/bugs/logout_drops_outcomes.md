# `Client::log_out` dropped the outcomes of sent requests

- **Found by** the independent test of the clients and connectors.
- **Symptom.** `send` and then `log_out` returned `Ok` with neither an outcome nor `InDoubt`, although the request took effect.
- **Cause.** The gateway answers a native logout at once, and `log_out` consumes the client, so no later login could resolve the request.
- **Fix.** `log_out` first waits up to the login timeout for the outcomes, with failovers, and otherwise returns `InDoubt`. It ignores requests that an earlier error has declared in doubt. A wait in the gateway would not cover a lost connection. Python's `close` already raises `InDoubtError`, and the FIX gateway already delays its reply.
- **Test.** `awaits_the_outcomes_of_sent_requests_before_a_logout` and `reports_a_request_as_in_doubt_at_the_logout_unless_an_earlier_call_has` in `lotus-client`.
