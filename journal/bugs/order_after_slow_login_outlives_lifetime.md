# An order directly after a slow login outlived its lifetime

- **Found by** the independent test of the clients area: its script of [the held order](python_held_order_outlives_lifetime.md) failed once on a busy host.
- **Symptom.** With a lifetime of 20 ms and a login of 400 ms, an order was accepted after 175 ms.
- **Cause.** That fix covered only held orders. One that was entered between the login and the first heartbeat's reply still gained the login's whole duration, in both libraries.
- **Fix.** Until that reply, a login counts as at most 50 ms longer than the session's shortest. A first attempt limited every login to 50 ms, which refused the first orders on a slow link
  and broke `lengthens_expiries_after_a_slow_login_and_refines_them_promptly`. Cost: if it was the login's reply that was slow, orders are refused until the heartbeat's reply.
  The first login, and a delay that the heartbeats share, cannot be told from the link's own delay, and lengthen the lifetime as the protocol describes.
- **Tests.** `test_adds_no_slow_login_to_the_lifetime_of_the_next_order` in `python/tests/test_requests.py`, and `adds_no_login_that_an_outage_has_slowed_to_the_lifetime` in `lotus-client`.
