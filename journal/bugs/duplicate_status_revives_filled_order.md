# A FIX resend under the original numbers leaves a filled order shown as live

Status: fixed

- **Found by** the independent test of the connectors.
- **Symptom.** An engine requests messages of its current connection that it has already processed: a status report and a later fill. The documented rules apply the first and
  skip the second. An `OrderCancelReject` has the same effect.
- **Cause.** Stored frames are copied as they are. Only a replay or rewind sends [restatements](replayed_status_revives_filled_order.md).
- **Attempt.** Rewinding whenever another report follows a requested status gives the right state, and passes the tests of `lotus-fix`. It was discarded because it breaks the
  promise that 1,024 recent reports keep their numbers, also for an ordinary gap, and a request for one confirmed status would repeat the whole day.
- **Fix.** Status reports and restatements have a unique `ExecID`, so their duplicates are skipped. The duplicate of an `OrderCancelReject` is followed by a restatement, which is built from the order's last stored frame. The confirmed position is first lowered to before the rejection, so that the next connection sends the restatement if this one fails.
- **Tests.** `repeats_a_status_report_with_its_exec_id` and `restates_an_order_after_the_duplicate_of_its_cancel_rejection` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
