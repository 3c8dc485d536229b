# Python sent a cancel before its own order

**Found by.** The independent test of the clients area.

**Symptom.** After a reconnect the cancel was rejected with `UnknownOrder`, and the order then rested.

**Cause.** A request that waited for a login existed only in its caller's coroutine. Any task that ran between the login and
that coroutine sent first.

**Fix.** A call sends or queues its requests without suspending. The login sends the queue (`HeldRequests`) before any other
task runs. A request leaves the queue before its call gets `Refused` or `NotConnectedError`, so a retry cannot enter it
twice.

**Test.** `test_sends_a_cancel_after_its_held_order` in `python/tests/test_requests.py`.
