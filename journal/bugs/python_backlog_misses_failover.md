# A Python session with a backlog did not notice a failed gateway

**Found by.** The independent test of the fixes in the sessions area.

**Symptom.** A handler worked through 200,000 replayed reports when its gateway was killed. The session stayed, and the
venue canceled its orders.

**Cause.** The fix of `python_event_backlog_stops_heartbeats` reads a long replay at the handler's pace. The end of the
stream, and any missing heartbeat, were then behind the unread input.

**Fix.** While it delays reading, the session probes its gateway over another connection once per `response_timeout`. If
that fails or the connection has ended, it reads the rest at once and fails over as usual. Ending the delay at each
overdue heartbeat was rejected, because a healthy gateway's reply is overdue too. Cost: those probes, only during a
backlog of 65,536 events. [A later fix](python_backlog_misses_silent_connection.md) replaced the probes.

**Test.** `test_leaves_a_silent_gateway_while_the_application_works_through_a_backlog` in
`python/tests/test_requests.py`.
