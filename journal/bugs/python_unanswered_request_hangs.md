# A Python cancel hung for 30 s on a half-open connection

**Found by.** The independent test of the clients area.

**Symptom.** While fills kept arriving, a session did not notice that its own messages were lost.

**Cause.** Any input reset both silence detectors, and nothing timed a single message.

**Fix.** The monitor times the oldest unanswered request, or else heartbeat, and leaves after `response_timeout` and two
order deadlines. A step counts only if the socket has no unread input, so a reader that is behind keeps its gateway.

**Test.** `test_leaves_a_gateway_that_sends_reports_but_answers_nothing` in `python/tests/test_requests.py`.
