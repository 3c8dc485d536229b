# A chain of failed replaces inflated the journal

- **Found by** the independent test of the overload area.
- **Symptom.** Status requests within the session's rate wrote 10 KB each.
- **Cause.** A request carries the earlier ids of its order, and nothing counted them.
- **Fix.** Each id beyond eight counts as a request. Each replace pays for one id of a cancel. Beyond that, cancels
  may borrow one second of the rate, and only then are those with such a chain throttled. Collapsing the chain would
  bring back [cancel_removes_wrong_order](cancel_removes_wrong_order.md).
- **Test.** `charges_the_ids_of_a_long_chain_and_lets_only_cancels_borrow` in crates/lotus-gateway/src/throttle.rs.
