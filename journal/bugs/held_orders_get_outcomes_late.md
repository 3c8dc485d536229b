# Open: `held_orders_get_outcomes_late`

- **Found by:** the independent test of the overload area.
- **Symptom:** With TLS, the Rust library keeps an order that it holds for many seconds past its lifetime without an outcome.
- **Cause:** a machine has one timer in `Poller::poll` (lotus-client/src/poller.rs). When it is due and the session wants to reconnect, it moves to `delayed_timers`, and `handle_timer` does not run until the session's turn for a handshake. So `HeldRequests::refuse_expired` does not run either, and `send` keeps adding to the held list.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/held_orders_get_outcomes_late.py`, which is expected to fail.
