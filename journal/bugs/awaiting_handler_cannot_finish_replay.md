# A Python handler that awaited could not finish a long replay

- **Found by:** the independent test of the clients area.
- **Symptom:** the session stopped with "call receive_event" although its handler took events all the time.
- **Cause:** the reader slowed down only while the application was inside `receive_event`.
- **Fix:** it defers whenever the backlog is long and no request awaits an outcome. A request that waits behind over a million unread events still stops the session.
- **Test:** `test_paces_a_replay_by_a_handler_that_awaits`.
