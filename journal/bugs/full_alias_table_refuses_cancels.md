# A full table of aliases refuses every cancel that finds no order

- **Found by:** a review of the manual.
- **Symptom:** After 12,000 failed replaces on one connection, such a cancel gets the retryable `Overloaded` until a new login.
- **Cause:** The gateway does not keep the ids of the replaces that it could not record, so any id may be one of them.
- **Fix:** None yet. Earlier designs with filters of those ids [caused three bugs](../order-ids.md).
- **Test:** `known_issue_full_alias_table_refuses_cancels` in `crates/lotus-gateway/src/aliases/tests.rs` is expected to fail.
- **No fix exists in bounded memory.** Refused replaces are in no log, and a member can send any number with ids of its choice. A gateway with bounded memory therefore has the same state after two different sets of new ids.
  Let 2 be in the set of run A and not of run B. A cancel of 2 must remove the order or be refused in A, and must be rejected in B. A filter of the unrecorded ids would only raise the count at which that starts, and a new login already ends it.

## Second reading

Verdict: holds in part.

- Bounded memory cannot answer every such cancel exactly.
- It does not follow that the refusals must last. A new login ends them, so the gateway could log the session out at the limit, and name that cause. That part has a fix.
