# A lost FIX request can get neither a report nor a refusal

Status: narrowed

- **Found by** the review of the manual against the promises of 0.2.0.
- **Symptom.** A resent request whose original was never journaled gets 380=0, so the member must not retry it. The manual promises a refusal.
- **Cause.** A [refusal needs proof](../fix-recovery.md#when-a-resent-request-is-refused) that no omitted report is the request's own. Expired or void
  reports supply no message numbers, so they cover every request of the next 4 minutes. A second engine, a clock that steps back, and
  [over 8,192 waiting requests](stopped_partition_blocks_fix_session.md) have the same effect, and so have
  [the first 4 minutes after the upgrade](first_reset_after_upgrade_withholds_refusals.md) and
  [1,024 requests with one `SendingTime`](copy_after_reset_refuses_filled_order.md). So has
  [a reset in the whole second of an executed request](whole_second_order_after_reset_has_unknown_outcome.md).
- **Partial fix.** The promise changed, because no bounded checkpoint can refuse every lost request. A 380=0 now cites the partition's last report, follows it, and names any skipped range. A member that holds those reports knows the outcome and can retry ([design](../fix-recovery.md#what-a-dropped-copy-is-told)).
- **Tests.** `names_the_skipped_reports_to_a_later_connection` in `crates/lotus-fix/tests/acceptor/recovery.rs`, and those named `cites_*` there and in `copies.rs`. The random model, the simulator and the fault check verify each such answer.
  `known_issue_lost_fix_request_gets_no_refusal` in `crates/lotus-fix/tests/acceptor/known_issues.rs` expects the refusal that was first promised.
- **Narrowed for expired reports.** From rules version 5 the expiry has [the session's highest request id](fix_refusal_needs_close_clocks.md), so a request that was first sent after it is refused at once.
  Its message number must be higher too, as a defence against a wrong 122. `refuses_a_lost_order_only_if_it_follows_the_last_request_whose_report_may_have_expired` tests both.
  No bounded state settles an earlier one: with a later request executed and both reports expired, the run that executed it and the run that lost it differ only in the archive.
