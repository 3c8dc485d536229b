# A held order got its refusal many seconds late

- **Found by:** the independent test of the overload area.
- **Symptom:** With TLS, the Rust library kept an order that it held for many seconds past its lifetime without an outcome.
- **Cause:** The poller paced handshakes by delaying a machine's whole timer, which also refuses its expired requests.
- **Fix:** Only the connection attempt waits, in `ConnectQueue`. The poller runs every timer on time with `handle_timer_without_connecting`, and a waiting session keeps its heartbeats too.
  A session whose held requests have all expired drops to the idle priority, so the head of the queue stays short. A session that leaves a silent gateway with a request in flight used to connect outside the queue, and now also waits there.
- **Result:** With 15,000 sessions, 10,000 orders/s and a killed node, the last refusal of an order with a lifetime of 200 ms came after 204 ms.
- **Test:** `refuses_the_expired_orders_of_sessions_that_wait_to_connect` in `crates/lotus-client/tests/client/connect_queue.rs`.
