# A cancel of a client that read late got `UnknownOrder` for a live order

Status: fixed

- **Found by** an independent review of [the aliases](../order-ids.md). No release had it.
- **Symptom.** The replace of 1 by 2 is refused, that of 2 by 3 is rejected, and the retry of the first succeeds, while the client's socket is full.
  A cancel of 3 then got `UnknownOrder`, and order 2 stayed live.
- **Cause.** The gateway applies a report to the links when it arrives, but ends its request when it is delivered. The rejection thus
  marked id 2 as absent after the retry had created it. The model test did both in one step.
- **Fix.** The link records that a later request has created its replaced id.
- **Tests.** `cancels_the_order_of_a_retried_replace_although_its_client_has_read_the_reports_late` in
  `crates/lotus-gateway/src/aliases/ledger_tests.rs`. Half of the random runs there now deliver late, and seed 5970 found the bug too.
