# Rust's `Client::connect` waited 5 to 10 s after a slow first login

- **Found by** the independent test of the order path's fixes.
- **Symptom.** With `order_deadline=500ms` and a round trip of 80 ms, `lotus order cancel` took 7.8 s, and `lotus order new` sent nothing.
- **Cause.** A regression of [`slow_first_login_delivers_stale_order`](slow_first_login_delivers_stale_order.md). After a first login of over 50 ms, `connect` waits
  for a heartbeat's reply, but an early heartbeat followed only a login of over half the order deadline. The tests had a deadline of 5 ms.
- **Fix.** Every login that leaves the link unmeasured is followed by a heartbeat after 1 ms. Python already sent one at once.
- **Tests.** `measures_the_link_at_once_after_a_slow_first_login_whatever_the_order_deadline` and
  `connects_after_a_slow_login_without_waiting_for_the_heartbeat_interval` in `lotus-client`.
