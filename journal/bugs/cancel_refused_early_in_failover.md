# Cancels were refused at a failover long before their deadline

- **Found by** the independent test of the record area.
- **Symptom.** Up to 1,500 cancels in flight got `Unavailable` after 170 ms.
- **Cause.** A later journaled order in any instrument of the partition kept them from being sent again.
- **Fix.** Only a later order in the same instrument does. A request that spans instruments keeps the wider rule, or
  it would cancel that order.
- **Test.** `resends_the_cancels_that_an_order_in_another_instrument_has_overtaken` in
  crates/lotus-sim/src/tests/requests.rs.
