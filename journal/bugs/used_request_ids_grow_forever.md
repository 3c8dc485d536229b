# Used request ids are never freed

Status: open

- **Found by** a review of [the design of request ids](../request-ids.md).
- **Symptom.** Each login that trades in a partition adds about 45 bytes to its memory and 14 to each snapshot. Retention frees none.
- **Cause.** A login may state any first request id. Without the highest used id of each block, a used id could not be told from a new one.
- **Fix.** Open. The design entry compares the options. Removing a block at its expiry would execute a repeated request twice, which `declines_used_ids_after_their_reports_have_expired` forbids. A fix needs ids that are ordered across logins.
- **Test.** `known_issue_used_request_ids_grow_forever` in `lotus-ledger`.
