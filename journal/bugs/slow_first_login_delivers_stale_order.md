# An order after a slow first login outlived its lifetime

- **Found by** the independent test of the days area.
- **Symptom.** The gateway paused for 0.7 s during a session's first login, and for 0.3 s directly after it. With `order_deadline=500ms`, an order with a lifetime of 50 ms was accepted after 300 ms.
- **Cause.** [The limit on a slow login](order_after_slow_login_outlives_lifetime.md) compares it with the session's earlier ones, and the first has none. The first heartbeat's reply ends the error.
- **Failed attempt.** A fixed limit for the first login alone refused the first orders on a slow link.
- **Fix.** After a first login of over 50 ms, `Session` in Python and `Client::connect` in Rust also wait for the first heartbeat's reply, so no order meets the
  error. A program that drives `SessionState` itself can send earlier; the login then counts as at most 100 ms, and `is_link_measured` tells when that ends.
  Heartbeats now count as exchanges too, since a slow first login also lifted the limit on the second. Cost: one round trip when connecting over a slow link.
- **Tests.** `test_adds_no_slow_first_login_to_the_lifetime_of_the_first_order` in `python/tests/test_requests.py`, and `adds_no_slow_first_login_to_the_lifetime` in
  `lotus-client`. `lengthens_expiries_after_a_slow_login_and_refines_them_promptly` asserted this bug. It keeps its assertions, after a heartbeat that is as slow as the login.
