# Open: `busiest_sessions_reconnect_last`

- **Found by:** the independent test of the overload area.
- **Symptom:** After an outage, a Rust `Poller` logs its busiest sessions in after thousands of almost idle ones.
- **Cause:** `Poller::poll` (lotus-client/src/poller.rs) starts handshakes in the order (priority, timer, index). A session that gets its first request has the timer `URGENT_DEADLINE`, which is 0. One that has used up its failover attempts has a real `retry_time` (`end_connection` in session/failover.rs), so every later urgent session passes it. The busiest sessions use up their attempts first, within milliseconds. `send` then fails with `Disconnected`, also for cancels and the kill switch, until the urgent queue is empty.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/busiest_sessions_reconnect_last.py`, which is expected to fail.
