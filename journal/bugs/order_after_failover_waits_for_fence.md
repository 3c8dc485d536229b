# An order at a leader's failure can take more than three syncs

Status: open

- **Found by** 300 seeds of the test of [orders across an election](../eager-failover.md#orders-across-an-election).
- **Symptom.** Orders that are sent 100 µs after the leader's kill are normally accepted after three syncs. In about 1 of 100 seeds they take five or six. All are accepted once and in order.
- **Cause.** In some seeds the control group's vote takes a sync of the shared log. In the others the orders are sequenced only after the fence has committed, for an unknown cause.
- **Fix.** Open. A later kill does not make them faster.
- **Test.** `known_issue_order_after_failover_waits_for_fence` in `lotus-sim` runs seeds until one exceeds three syncs. It does not tell the two causes apart.
