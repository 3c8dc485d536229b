# A FIX refusal can be wrong if gateways' clocks differ by minutes

Status: fixed from rules version 5

- **Found by** the review of [the proof](../fix-recovery.md#when-a-resent-request-is-refused).
- **Symptom.** An executed order was resent under a higher number after a reset, and got 380=4.
- **Cause.** The bound on a reported request's `SendingTime` was limited to 4 minutes after the gateway's clock, so that the high request ids of an earlier format would not withhold all refusals.
- **Fix.** A report's request id is now the bound whatever the clock says, and the copy gets 380=0. Only an id of 2^53 or more, which no time gives, still falls back to the clock.
- **Fix for an expired report,** which has no id. Each partition keeps a session's highest FIX request id, and sends it with the expiry, so no clock decides. Requests under earlier rules have left no id, and still count as up to 4 minutes after the session's next one.
  A void report needs no such bound, because its request has lost its effect.
  - Cost: 16 bytes for each FIX session and partition, and one store for each request.
  - Rejected: a limit in the checkpoint that each connection renews would cost 1,500 commands per second for 60,000 idle sessions.
- **No fix exists for an engine that changes both 34 and 122.** After a reset, its copy of an executed order and a lost new order with a reused `ClOrdID` are the same message, and only the second may be refused.
- **Tests.** `refuses_no_copy_of_an_order_that_a_gateway_with_a_faster_clock_has_executed` in `crates/lotus-fix/tests/acceptor/recovery.rs`. `refuses_no_copy_of_an_order_from_a_faster_clock_whose_report_has_expired` there is the former expected failure.
