# A session can run out of request ids for orders

Status: open

- **Found by** the review of the manual against the promises of 0.2.0.
- **Symptom.** After a request with the id 2^64 − 2^32 − 1, every order of that session in that partition is `Invalid`, also after a new login. Cancels still work.
- **Cause.** [The fix of a double execution](bug-high_request_id_executes_twice.md) removed the restart of the ids, and reserved all higher ones for cancels.
- **No fix was attempted.** Any restart makes a resent order's id valid again, unless the member requests it, which the protocol cannot express.
  The libraries start their ids at the Unix time in microseconds, far below that value.
- **Test.** `known_issue_session_runs_out_of_request_ids` in `crates/lotus-sim/src/tests/logins.rs`.
