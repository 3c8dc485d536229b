# A restarted client took its predecessor's report as an outcome

**Found by.** The independent test of the clients area.

**Symptom.** After a restart from a saved position and one dropped connection, a cancel of order 2 returned the `Canceled` of
order 1.

**Cause.** The new process reused the request ids that the old one had sent after its last save.

**Fix.** Ids start above the Unix time in microseconds. A saved id that is above the clock, because some earlier client used
such ids, skips one id for each microsecond since the saved login, in Rust and Python. That assumes under a million requests
per second. After a step back of the clock, two processes can still use the same ids, but only if the step matches their
distance to within one microsecond per request. That is [an open bug](clock_step_repeats_request_id.md). Comparing the report's order id instead was rejected: a cancel that follows a
failed replace is answered under another id, and would be voided wrongly.

**Test.** `takes_no_report_from_after_a_saved_position_as_an_outcome` in `crates/lotus-client/tests/client/outcomes.rs`, and
`test_skips_the_request_ids_above_the_clock_that_may_follow_a_saved_position` in `python/tests/test_requests.py`.
