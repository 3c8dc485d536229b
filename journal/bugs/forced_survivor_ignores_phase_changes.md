# A forced survivor changed no phase while an order had cancel on disconnect

- **Found by** the independent test of cancel on disconnect. 0.4.0 does not have it.
- **Symptom.** After `force-recovery --majority-lost`, `phase open` and `end-day` timed out until the empty nodes ran.
- **Cause.** The survivor is isolated, and an isolated leader waits while any session has protected orders.
- **Fix.** The sole voter of a forced recovery does not wait. No other node holds leases, so every timeout restarts, as after a restart of the whole cluster.
- **Test.** `opens_the_market_of_a_forced_survivor_that_has_a_protected_order` in `lotus-sim`.
