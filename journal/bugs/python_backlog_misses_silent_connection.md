# A Python session with a backlog did not notice a silent connection

- **Found by** the independent test of the revisions area.
- **Symptom.** A handler worked through 200,000 replayed reports when a firewall dropped its connection. The session stayed, and the venue canceled its orders.
- **Cause.** The session read at the handler's pace, so the missing heartbeat was behind unread input. [Its probe](python_backlog_misses_failover.md) used another connection, which worked.
- **Fix.** Only reading shows that a connection is alive, so the session never stops reading, and the probe is gone. It handles heartbeats, moves and logouts at once, and keeps the other
  messages undecoded. Beyond 256 MiB it discards them, and logs in again when the application has reached that point. A failure drops them too, and the next login replays them.
  Cost: that memory during a backlog.
- **Tests.** `test_leaves_a_silent_connection_to_a_live_gateway_during_a_backlog` in `python/tests/test_requests.py`. The two after it cover the limit and a final logout.
