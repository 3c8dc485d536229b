# A mass cancel missed an order while nodes had different order deadlines

- **Found by** the independent test of the record area.
- **Symptom.** `MassCanceled` was followed by `Accepted` for the session's earlier order.
- **Cause.** The barrier ended after two of the leader's deadlines, but a queued order has its gateway's.
- **Fix.** A barrier lasts until the latest deadline of any queued order.
- **Test.** `refuses_overtaken_orders_whose_gateway_has_a_longer_deadline_than_their_leader` in
  crates/lotus-sim/src/tests/requests.rs.
