# A superseded Python program took its session back

**Found by.** The independent test of the clients area.

**Symptom.** A program that sent orders before it read its `Superseded` logout logged in again, and its successor stopped.

**Cause.** The node had closed the socket, so a write failed, and asyncio then discards unread input.

**Fix.** The node now [lingers](planned_move_discards_outcomes.md). For a longer stall, the library reads the socket to
its end after an error. It runs TLS itself over a plain transport, because asyncio's cannot decrypt those bytes.

**Test.** `test_stops_at_a_logout_that_precedes_a_write_error` in `python/tests/test_requests.py`.
