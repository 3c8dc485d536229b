# A FIX resend under the original numbers leaves a filled order shown as live

Status: open

- **Found by** the independent test of the connectors.
- **Symptom.** An engine requests messages of its current connection that it has already processed: a status report and a later fill. The documented rules apply the first and
  skip the second. An `OrderCancelReject` has the same effect.
- **Cause.** Stored frames are copied as they are. Only a replay or rewind sends [restatements](replayed_status_revives_filled_order.md).
- **Attempt.** Rewinding whenever another report follows a requested status gives the right state, and passes the tests of `lotus-fix`. It was discarded because it breaks the
  promise that 1,024 recent reports keep their numbers, also for an ordinary gap, and a request for one confirmed status would repeat the whole day.
- **Not built.** Restatements under new numbers after the duplicates would keep both promises. They need each order's latest state, which the gateway has only as encoded frames.
- **Test.** `known_issue_duplicate_status_revives_filled_order` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
