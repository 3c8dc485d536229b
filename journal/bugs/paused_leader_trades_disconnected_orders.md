# Replicas that were paused together filled orders whose cancel was overdue

- **Found by** the independent test of the core.
- **Symptom.** A leader and a standby were paused for 6 s, in which a grace period of 1 s ended. The first order after that filled the session's order. 0.4.0 does the same.
- **Cause.** The gate closed only if samples found no leader for 1 s, and a paused node takes no sample.
- **Fix.** A gap of 1 s between two samples closes every gate of the node. [Its cost](cut_off_leader_trades_disconnected_orders.md) is that of any closed gate.
- **Test.** `cancels_before_replicas_that_were_paused_together_accept_an_order` in `lotus-sim`.
