# A native replace that kept a FIX order's id changed its `ClOrdID`

Status: fixed

- **Found by** an independent test of [kept order ids](../order-ids.md) on real processes. No release had it.
- **Symptom.** After `lotus order replace` of the FIX order `d`, reports named it by its decimal hash, but a new order `d` was still a duplicate.
- **Cause.** Every native replace named a labeled order after `new_order_id`.
- **Fix.** An order that keeps its id keeps its `ClOrdID`. Earlier rules reject such a replace, so old logs have the same outcomes.
- **Test.** `keeps_the_client_order_id_through_a_native_replace_that_keeps_the_order_id` in `crates/lotus-sim/src/tests/fix_requests.rs`.
