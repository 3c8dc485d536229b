# A request executed twice after its reports had expired

Status: fixed

- **Found by** reading: the manual stated it as a limit.
- **Symptom.** A login stated a `next_request_id` that its session had used before the retention boundary, and the resent order traded again.
- **Cause.** The ledger removed the highest id of a block with the block's reports.
- **Fix.** It [keeps every block](../request-ids.md#a-stated-id-that-was-used), in half of the space.
- **Test.** `declines_used_ids_after_their_reports_have_expired` in `crates/lotus-ledger/src/tests/used_request_ids.rs`.
