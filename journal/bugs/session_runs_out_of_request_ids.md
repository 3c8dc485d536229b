# A session can run out of request ids for orders

Status: open

- **Found by** the review of the manual against the promises of 0.2.0.
- **Symptom.** After a request with the id 2^64 − 2^32 − 1, every order of that session in that partition is `Invalid`, also after a new login. Cancels still work.
- **Cause.** [The fix of a double execution](high_request_id_executes_twice.md) removed the restart of the ids, and reserved all higher ones for cancels.
- **No safe fix is known.** Ids are finite, so a venue that accepts every higher id must either reuse some or run out. These designs were rejected unbuilt:
  - Any restart makes a resent order's id valid again, unless the member requests it, which the protocol cannot express.
  - Letting orders use the reserved ids only moves the last id, and so does refusing that id: the one below it then leaves none.
  - A ceiling that rises with the clock, or a limit on the step between high ids, always leaves ids. But it must apply to cancels too, and so refuses
    orders and cancels of programs that follow the manual, in a far wider range than the one that fails now.

  The libraries start their ids at the Unix time in microseconds, far below that value. An affected member can cancel, and can get another session.
- **Test.** `known_issue_session_runs_out_of_request_ids` in `crates/lotus-sim/src/tests/logins.rs`.
