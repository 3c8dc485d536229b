# A restarted partition stopped waiting after 5 s, and traded a revoked firm's order

- **Found by:** the independent test of the fixes in the market area.
- **Symptom:** its replicas restarted while the other nodes were paused, and uncrossed an order that a revocation had missed.
- **Cause:** the wait for the reference data had a timeout, so that trading would not depend on the control group.
- **Fix:** the [wait for a majority](isolated_partition_trades_revoked_firm.md) replaces the timeout. The version that the log must
  reach is fixed once per term, so a series of changes cannot prolong the wait.
- **Test:** the restart case of `uncrosses_no_order_of_a_firm_that_was_revoked_during_an_outage` in `lotus-sim`.
