# A library session stopped if a request's outcome may have expired

Status: fixed

- **Found by** cluster seed 5003282 in [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** A Rust session reconnected with a request in doubt, after retention had removed the reports that follow its position. It stopped with `Expired`, for all partitions, and did not say which requests were affected. About one cluster seed in 5,000 failed with that.
- **Cause.** `ReportsExpired` does not say whether the request had an effect, and the library had no event for an unknown outcome.
- **Fix.** The native and the FIX session name each such request in `Anomaly(UnknownOutcome)` and continue. That is no outcome, so no program takes it for a refusal. The blocking client returns it as the error `InDoubt`.
  A program that drives a state machine can ignore any event, so it must acknowledge this one within a second. One that was written for 0.4.0 does not, and gets the stop that it knows.
  All libraries now decide at `ReplayComplete`: Python had raised `InDoubtError` even if the outcome followed the expired reports.
- **Rejected.** A new variant of `SessionEvent` or `Outcome` fails to compile in a program that lists them all, and the documented wildcard arm of `Outcome` means "no effect".
- **Tests.** `continues_after_an_expired_outcome_only_if_the_application_acknowledges_it` and `returns_an_expired_outcome_as_an_error_and_continues` in `lotus-client`, `continues_a_session_whose_outcome_has_expired` in the simulator for both protocols, and `test_takes_the_outcome_that_follows_expired_reports` in Python.
  The history checker accepts an unknown outcome only after an expiry that follows the request.
