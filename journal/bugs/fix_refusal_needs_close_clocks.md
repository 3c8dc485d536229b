# A FIX refusal can be wrong if gateways' clocks differ by minutes

Status: open

- **Found by** the review of [the proof](../fix-recovery.md#when-a-resent-request-is-refused).
- **Symptom.** An executed order is resent under a higher number after a reset, and gets 380=4.
- **Cause.** The bound on a reported request's `SendingTime` is limited to 4 minutes after the gateway's clock. The proof also needs the original's time in 122.
- **Not fixed.** No change was tried. Without the limit, the high request ids of an earlier format would withhold all refusals, and a skipped report has no id at all.
- **Test.** `known_issue_fix_refusal_needs_close_clocks` in `crates/lotus-fix/tests/acceptor/known_issues.rs`.
