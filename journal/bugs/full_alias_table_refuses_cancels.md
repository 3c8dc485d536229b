# A full table of aliases refuses every cancel that finds no order

- **Found by:** a review of the manual.
- **Symptom:** After 12,000 failed replaces on one connection, such a cancel gets the retryable `Overloaded` until a new login.
- **Cause:** The gateway does not keep the ids of the replaces that it could not record, so any id may be one of them.
- **Fix:** None yet. Earlier designs with filters of those ids [caused three bugs](../order-ids.md).
- **Test:** `known_issue_full_alias_table_refuses_cancels` in `crates/lotus-gateway/src/aliases/tests.rs` is expected to fail.
