# A full table of aliases refuses every cancel that finds no order

- **Found by:** a review of the manual.
- **Symptom:** After 12,000 failed replaces on one connection, such a cancel gets the retryable `Overloaded` until a new login.
- **Cause:** The gateway does not keep the ids of the replaces that it could not record, so any id may be one of them.
- **Fix:** The refusal is now [final](#the-final-refusal). Earlier designs with filters of those ids [caused three bugs](../order-ids.md).
- **Test:** `known_issue_full_alias_table_refuses_cancels` in `crates/lotus-gateway/src/aliases/tests.rs` is expected to fail.
- **No fix exists in bounded memory.** Refused replaces are in no log, and a member can send any number with ids of its choice. A gateway with bounded memory therefore has the same state after two different sets of new ids.
  Let 2 be in the set of run A and not of run B. A cancel of 2 must remove the order or be refused in A, and must be rejected in B. A filter of the unrecorded ids would only raise the count at which that starts, and a new login already ends it.

## An earlier reading

Verdict: holds in part.

- Bounded memory cannot answer every such cancel exactly.
- It does not follow that the refusals must last. A new login ends them, so the gateway could log the session out at the limit, and name that cause. That part has a fix.

## Rejected fixes

- **A logout at the limit** is the option that [was built and removed](../order-ids.md#options). It discards 12,000 valid aliases. A FIX engine or a restarted client then gets
  `UnknownOrder` for an order that rests, and the libraries send `LostAlias` and get `Overloaded` again for those ids.
  `keeps_a_connection_with_too_many_failed_replaces_and_rejects_none_of_its_cancels` forbids it.
- **A final rejection by the gateway**, as for [an ambiguous id](lost_replace_onto_filled_id_misses_cancel.md#the-final-rejection), needs proof that the id is not live. A full table has none, and the
  ledger gives the same `Overloaded` for an incomplete chain as for load. The cancel of a live order would then get a final answer in an overload.

## The final refusal

From rules version 5 the ledger has [a separate reason](reconnect_refuses_alias_cancel.md#the-final-refusal), so such a cancel is refused as ambiguous, which is final. `keeps_a_connection_with_too_many_failed_replaces_and_rejects_none_of_its_cancels` expects it.
What remains is the exact answer, which bounded memory cannot give.

## Second reading

Verdict: holds.

- Bounded memory cannot tell every unrecorded id from an unknown one, so some cancel of an unknown id must be refused.
- It does not follow that every one must. The lowest and highest unrecorded id, which the Rust library keeps for its own table, would answer the cancel of the expected failure exactly. That narrows the bug, and cannot remove it.
