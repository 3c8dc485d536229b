# A gateway that lacked a new listing denied a live FIX order

- **Found by** the independent test of the clients area, as a lead that the simulator confirmed.
- **Symptom.** A gateway that had missed a listing accepted an order in it, and then answered its cancel with `UnknownSymbol`
  and 39=8 where it should have refused it.
- **Cause.** A gateway [predicts the leader's rejection](request_gets_second_outcome_after_failover.md) from its own reference
  data, which can be behind.
- **Fix.** It predicts none for a cancel or a status request, whose rejection describes an order. Cost: such a request in a symbol
  that was never listed can be rejected, and then refused when it is resent. Both mean that it had no effect.
  Since that rejection is journaled, the gateway predicts none at all.
- **Test.** `never_denies_an_order_because_the_gateway_lacks_its_listing` in crates/lotus-sim/src/tests/fix_requests.rs.
