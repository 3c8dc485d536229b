# A timeout around a Python call dropped its request

**Found by.** The independent test of the clients area.

**Symptom.** A `cancel_order` that timed out during a gateway change was never sent.

**Cause.** The waiting request existed only in the canceled coroutine.

**Fix.** The session owns the queue of held requests, and a canceled call only cancels its future. The request still ends
with its lifetime or `connect_timeout`, as that of any other call does.

**Test.** `test_sends_the_held_request_of_a_canceled_call` in `python/tests/test_requests.py`.
