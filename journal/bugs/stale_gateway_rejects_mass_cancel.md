# A gateway that lacked a new listing rejected a mass cancel while the order was live

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** a resent mass cancel, mass status or replace got `UnknownSymbol` instead of a refusal.
- **Cause:** [the earlier fix](stale_gateway_denies_live_order.md) exempted only cancels and status requests from the gateway's prediction.
- **Fix:** the leader [journals that rejection](request_gets_second_outcome_after_failover.md), and the prediction is gone. No other
  code of a gateway reads the listings; the leader decides from the ledger that holds the orders.
- **Test:** `never_denies_an_order_because_the_gateway_lacks_its_listing` in crates/lotus-sim/src/tests/fix_requests.rs.
