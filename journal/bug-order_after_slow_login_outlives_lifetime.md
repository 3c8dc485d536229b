# An order directly after a slow login outlived its lifetime

- **Found by** the independent test of the clients area: its script of [the held order](bug-python_held_order_outlives_lifetime.md) failed once on a busy host.
- **Symptom.** With a lifetime of 20 ms and a login of 400 ms, an order was accepted after 175 ms.
- **Cause.** That fix covered only held orders. One that was entered between the login and the first heartbeat's reply still gained the login's whole duration, in both libraries.
- **Fix.** Until that reply, at most 50 ms of the login count as the network's delay. Counting none would refuse every first order on a link whose round trip exceeds the lifetime.
  Cost: where it exceeds the lifetime by 50 ms, orders of the first round trip are refused. A delay that the heartbeats share cannot be told from the link's own.
- **Tests.** `test_adds_no_slow_login_to_the_lifetime_of_the_next_order` in `python/tests/test_requests.py`, and `limits_the_expiry_after_a_slow_login_until_a_heartbeat_is_as_slow` in `lotus-client`.
