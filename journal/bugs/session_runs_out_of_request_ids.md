# A session can run out of request ids for orders

Status: fixed

- **Found by** the review of the manual against the promises of 0.2.0.
- **Symptom.** After a request with the id 2^64 − 2^32 − 1, every order of that session in that partition is `Invalid`, also after a new login. Cancels still work.
- **Cause.** [The fix of a double execution](high_request_id_executes_twice.md) removed the restart of the ids, and reserved all higher ones for cancels.
- **Fix.** [The gateway issues request ids](../request-ids.md). A step is at most 2^24, so a connection has over 2^38 requests, and the next login starts anew.
- **Test.** `enters_orders_with_lower_ids_after_a_login_has_used_the_highest` in `crates/lotus-sim/src/tests/request_ids.rs`.
