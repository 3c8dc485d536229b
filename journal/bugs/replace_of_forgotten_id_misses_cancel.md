# A cancel missed its order if over 8,192 failures separated two of its failed replaces

- **Found by** the fix of [the case with over 4,096](cancel_misses_order_after_interleaved_replaces.md).
- **Symptom.** The replace of 1 by 2 failed, then 8,192 others on the connection, and then that of 2 by 3. The cancel of 3 got `UnknownOrder`
  instead of a refusal, and order 1 stayed live.
- **Cause.** The gateway had removed the first link, and could not tell id 2 from that of a finished order.
- **Fix.** A Bloom filter has the new ids of the removed links that may still lead to an order. A chain that starts at such an id is incomplete, so its cancel is
  refused unless it finds the order. A full filter matches every id, so at least the last 8,192 ids in the connection's new orders and reports override it. The common
  cancel behind a failed replace of a filled or refused order therefore keeps its rejection. No rule of the ledger changes.
  - Rejected: marking every new chain as incomplete, or a filter alone, refuses that common cancel for ever. An exact set has no bound.
  - Cost: up to about 0.7 MB for a connection that has had over 8,192 failed replaces. The filter errs for about 1% of the ids after 85,000 removed links. Such an
    error refuses the cancel behind a failed replace of an order that is not live and whose id is not among those 8,192.
  - The stricter model found three errors in the first version: a new order cleared the doubt of an earlier replace, a late report cleared that of a later one, and an id
    still counted as absent after a retry had given it to the order. It then passed 80,000 seeds.
  - A new order ends the meaning of a removed link even if it fails, which is [an open bug](failed_order_hides_forgotten_replace.md).
- **Tests.** `refuses_a_cancel_whose_replace_names_a_forgotten_id` and `answers_ordinary_cancels_although_every_id_may_be_forgotten` in
  `crates/lotus-ledger/src/tests/cancel_chains.rs`. The sequential model there now excuses a miss behind an expired link only after such a new order.
