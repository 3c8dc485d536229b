# A cancel misses its order after a failed new order has reused the id of a forgotten replace

Status: fixed

- **Found by** the independent test of the replays, in a review of [an earlier fix](replace_of_forgotten_id_misses_cancel.md).
- **Symptom.** The replace of 1 by 2 fails, and then 8,192 others on the connection. A new order with id 2 fails, and so does the replace of 2 by 3. The cancel of 3 gets
  `UnknownOrder`, and order 1 stays live. With fewer failures in between, it removes order 1.
- **Cause.** The id of a new order overrides the Bloom filter of removed links at once, although only an accepted order ends a link.
- **Attempt.** Overriding it only at the order's report turns that answer into a refusal, and the sequential model then passes without its excuse. But it breaks
  `answers_ordinary_cancels_although_every_id_may_be_forgotten`: once the filter is full, a refused order, its replace and its cancel end in `Overloaded` at every retry,
  for a member that reuses no id. Only an exact set, which has no bound, separates the two cases.
- **Fix.** The set is exact, and [a full one refuses](../order-ids.md) instead of forgetting. The Bloom filter is gone.
- **Test.** `cancels_the_order_of_an_old_replace_whose_id_a_failed_order_has_reused` in `crates/lotus-gateway/src/aliases/ledger_tests.rs`.
