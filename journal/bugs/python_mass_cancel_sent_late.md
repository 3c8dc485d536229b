# Python sent a mass cancel after an order that started later

**Found by.** The independent test of the clients area.

**Symptom.** `gather(cancel_all_orders(), enter_order())` canceled the new order.

**Cause.** `cancel_all_orders`, `set_kill_switch` and `fetch_open_orders` sent from new tasks, one iteration of the event
loop later.

**Fix.** They submit their requests in their first step, and gather only the outcomes.

**Test.** `test_sends_requests_to_all_partitions_before_an_order_that_starts_later` in `python/tests/test_requests.py`.
