# A request executed twice after a login that stated a used id

Status: fixed

- **Found by** reading the design of the issued request ids.
- **Symptom.** A client logged in with a `next_request_id` that it had already sent, sent that order again, and traded twice.
- **Cause.** The gateway believed the login, and the ledger compared no ids.
- **Fix.** The ledger [remembers the used ids](../request-ids.md#a-stated-id-that-was-used), and the request is `Invalid`.
- **Test.** `declines_a_used_id_that_a_login_states_as_its_next` in `crates/lotus-sim/src/tests/request_ids.rs`.
