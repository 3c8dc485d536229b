# Optional moves starved disconnected sessions

- **Found by:** the independent test of the overload area.
- **Symptom:** After an outage, a Rust `Poller` spent its TLS handshakes on returning connected sessions to their first gateways while thousands were still disconnected.
- **Cause:** The probe of a planned move connected outside the poller's queue, which starts a login only in an iteration without a handshake.
- **Fix:** Every connection that a timer opens goes through the queue. A return has the lowest priority, and a move that the gateway has requested has that of a busy session.
- **Result:** With 18,000 sessions, 27 moved while over 1,000 were disconnected, and the logins kept their rate to the end.
- **Test:** `returns_a_session_to_its_first_gateway_only_after_the_disconnected_ones_have_connected` in `crates/lotus-client/tests/client/connect_queue.rs`.
