# A library session stops if a request's outcome may have expired

Status: open

- **Found by** cluster seed 5003282 in [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** A session reconnects with a request in doubt, after retention has removed the reports that follow its position. It stops with `Expired`, for all partitions, and the request never gets an outcome. About one cluster seed in 5,000 fails with that.
- **Cause.** `ReportsExpired` does not say whether the request had an effect, and the library has no event for an unknown outcome. Only the archived day has the answer.
- **Fix.** Open. The library stops rather than report a refusal that may be false. Not tried: an event that names the requests, after which the session continues.
- **Test.** `known_issue_expired_outcome_stops_session` in `lotus-client`.
