# A FIX refusal can be wrong if gateways' clocks differ by minutes

Status: narrowed to expired reports

- **Found by** the review of [the proof](../fix-recovery.md#when-a-resent-request-is-refused).
- **Symptom.** An executed order was resent under a higher number after a reset, and got 380=4.
- **Cause.** The bound on a reported request's `SendingTime` was limited to 4 minutes after the gateway's clock, so that the high request ids of an earlier format would not withhold all refusals.
- **Fix.** A report's request id is now the bound whatever the clock says, and the copy gets 380=0. Only an id of 2^53 or more, which no time gives, still falls back to the clock.
- **What remains.** An expired report has no id, so its bound is still 4 minutes after the clock. A wrong refusal needs all of these: the executing gateway was over 2 minutes ahead, retention removed the
  day before the other clock had caught up, the numbers were reset, and the engine resent the order under them at least 2 minutes later.
  Closing that needs each partition to keep a session's highest FIX request id and to send it with the expiry. A limit in the checkpoint that each connection renews would cost 1,500 commands per second for 60,000 idle sessions.
- **No fix exists for an engine that changes both 34 and 122.** After a reset, its copy of an executed order and a lost new order with a reused `ClOrdID` are the same message, and only the second may be refused.
- **Tests.** `refuses_no_copy_of_an_order_that_a_gateway_with_a_faster_clock_has_executed` in `crates/lotus-fix/tests/acceptor/recovery.rs`. `known_issue_fix_refusal_needs_close_clocks` in `known_issues.rs` there shows the expired report.
