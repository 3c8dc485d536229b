# A cancel is refused behind a chain of over 8,192 failed replaces

Status: fixed

- **Found by** the review of the tests that [an earlier fix](expired_duplicate_replace_redirects_cancel.md) had changed. One no longer required this case.
- **Symptom.** 9,999 replaces of one order are refused, each naming the new id of the one before. A cancel of the last id gets `Overloaded`, also when
  retried, although it names one of the last 4,096 failed replaces. A cancel under the order's own id works.
- **Cause.** The gateway evicts the oldest links, and a refusal does not prove that their ids are absent.
- **Fix.** [No link is evicted](../order-ids.md), and a cancel can carry as many ids as a connection can have. The 12,001st failure moves the session.
- **Tests.** `cancels_the_order_behind_the_longest_chain_of_refused_replaces` in `crates/lotus-gateway/src/aliases/ledger_tests.rs`, and
  `cancels_orders_by_the_new_ids_of_the_first_and_the_last_of_10_000_failed_replaces` in `crates/lotus/tests/bench.rs`.
