# `/ready` ignored missing history

- **Found by:** the independent test of the consensus area.
- **Symptom:** After a restart or a pause, a node was ready while its voter still fetched older entries.
- **Cause:** The status looked only at gaps that existed at the end of Recovery, not at those that a later catch-up leaves.
- **Fix:** Any gap of a voter counts, unless every peer backfills too. Only the reported status changes. Such a node is now out of a load balancer's service until its backfill ends.
- **Test:** `is_not_restored_while_it_backfills_after_a_catch_up_without_a_loss_of_data`.
