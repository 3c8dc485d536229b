# `/ready` ignored missing history

- **Found by:** the independent test of the consensus area.
- **Symptom:** After a restart or a pause, a node was ready while its voter still fetched older entries.
- **Cause:** The status looked only at gaps that existed at the end of Recovery, not at those that a later catch-up leaves.
- **Fix:** A gap that a catch-up leaves in a replica that is a voter already counts, while a reachable voter is ready and so can fill it. Only the reported status changes. Such a node is now out of a load balancer's service until its backfill ends. The first attempt counted every gap of a voter, and withdrew gateways [during healing](healing_withdraws_gateway.md) and [beside a dead node](unfillable_gap_withdraws_all_gateways.md).
- **Test:** `is_not_restored_while_it_backfills_after_a_catch_up_without_a_loss_of_data`.
