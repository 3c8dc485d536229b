# A FIX replace that kept its `ClOrdID` got the wrong reason

Status: fixed

- **Found by** a review of [kept order ids](../order-ids.md). No release had it.
- **Symptom.** With 11 equal to 41, a replace got `DuplicateOrderId` although the rule book puts `Halted`, `SideMismatch`, `InvalidQuantity` or `InvalidPrice` first.
- **Cause.** The ledger rejected it before the book saw it, and the checker copied that order.
- **Fix.** The ledger asks the book for the earlier checks. The reference book decides it in its own sequence of checks.
- **Test.** `rejects_a_replace_that_keeps_the_client_order_id` in `crates/lotus-sim/src/tests/fix_requests.rs`.
