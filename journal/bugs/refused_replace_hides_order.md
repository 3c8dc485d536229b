# A cancel got `UnknownOrder` for a live order after 8,192 other replaces had failed

Status: fixed

- **Found by** a review of the tracking of replaces, and shown on real processes.
- **Symptom.** The replace of 1 by 2 is refused, and 8,192 other replaces fail. The cancel of 2 got `UnknownOrder`, and order 1 then traded.
- **Cause.** The gateway evicted the link. It consulted its Bloom filter of evicted ids for a later replace, but not for a cancel that named the id itself.
- **Fix.** [No link is evicted](../order-ids.md). After a failure that a full table cannot record, a cancel that finds no order is refused.
- **Tests.** `cancels_the_order_of_a_refused_replace_however_many_others_have_failed_since` in `crates/lotus-gateway/src/aliases/ledger_tests.rs`, and
  `cancels_orders_by_the_new_ids_of_the_first_and_the_last_of_10_000_failed_replaces` in `crates/lotus/tests/bench.rs`.
