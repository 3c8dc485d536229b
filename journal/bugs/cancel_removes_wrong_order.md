# A cancel removed the wrong order after a duplicate id

- **Found by** the independent test of the record area.
- **Symptom.** With orders 1 and 2 live, `Replace 1->2` and `Replace 2->3` failed, and `Cancel 3` removed order 1.
- **Cause.** The chain bypassed the new id of a failed replace, assuming that it had never named an order. The
  random workload never reused an id.
- **Fix.** A chain starts with the id that the replace named, and `DuplicateOrderId` ends the alias. The simulator
  now reuses ids and fails replaces, and found the same mistake in the first fix: with the replaces still
  unanswered, a cancel fell through a filled order to the other one. A cancel therefore waits at the gateway for a
  replace whose new id the connection has recently used or that is just below its old one, or that follows a failed
  one. Cost: one commit for such a cancel and the requests behind it. The gateway does not know the live ids, so a
  replace onto a live id that fails for another reason still makes that id an alias, as the protocol states. So does
  an unanswered one onto an id that the connection does not remember.
  The wait has since been replaced by [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `cancels_the_order_of_a_failed_replace_whose_id_an_earlier_replace_duplicated` in
  crates/lotus-sim/src/tests/requests.rs, crates/lotus-ledger/src/renames/tests.rs, and the random seeds, which
  fail on the old code from seed 25.
