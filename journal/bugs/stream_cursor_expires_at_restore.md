# A valid stream cursor fails after a lossless restore once its last report has expired

Status: open

**Found by.** The independent review of `lotus stream`.

**Symptom.** Every run with the cursor fails with `the history before entry N is no longer retained`. One quiet partition stops the whole stream. Deleting the cursor repeats the current day and omits unread closed days.

**Cause.** In a new history, `change_history` fetches `last_report` again, or the cursor's first day if there is none, however old that is.

**Proposed fix.** `StreamPage` states the day and report position at which each generation started. A report before the earliest new generation has survived and need not be fetched. This changes the protocol, so it is deferred.

**Test.** `known_issue_stream_cursor_expires_at_restore` in `crates/lotus/tests/members/stream.rs`.
