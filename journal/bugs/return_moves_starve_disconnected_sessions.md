# Open: `return_moves_starve_disconnected_sessions`

- **Found by:** the independent test of the overload area.
- **Symptom:** After an outage, a Rust `Poller` spends its TLS handshakes on rebalancing connected sessions while thousands are still disconnected.
- **Cause:** two of three sessions log in at another gateway than their first, and return to that 5 to 15 s later (`GatewaySelector::handle_timer`, lotus-client/src/session/selector.rs). `get_reconnect_priority` is `None` for that probe, so it bypasses `delayed_timers`. `Poller::poll` starts a waiting login only in an iteration without any handshake, so the optional moves have strict priority. The logins fall to a third of their rate, or less under load.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/return_moves_starve_disconnected_sessions.py`, which is expected to fail.
