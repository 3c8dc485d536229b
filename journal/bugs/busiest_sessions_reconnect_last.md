# The busiest sessions reconnected last

- **Found by:** the independent test of the overload area.
- **Symptom:** After an outage, a Rust `Poller` logged its busiest sessions in after thousands of almost idle ones.
- **Cause:** Waiting sessions were ordered by their timers. A session's first request sets that to 0, but one that has used up its failover attempts has a real time, and the busiest use them up first.
  Such a session also accepts no request, so it counted as idle once its last one was resolved.
- **Fix:** A session counts the requests that it has held or not accepted, and one that it has not accepted makes it busy. Sessions of one priority connect in the order of the count's logarithm, and then of their arrival.
  A fixed threshold was rejected: in a long outage every session would reach it.
- **Result:** With 15,000 sessions, all 12 busy ones were back in the first second that had any login.
- **Test:** `connects_the_busiest_session_first_although_it_has_used_up_its_failover_attempts` in `crates/lotus-client/tests/client/connect_queue.rs`.
