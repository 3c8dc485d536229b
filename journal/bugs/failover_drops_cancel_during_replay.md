# A failover during a replay dropped a kill switch

- **Found by** the independent test of the core area.
- **Symptom.** The orders stayed, and the refusal came only after the whole replay.
- **Cause.** A request in doubt was sent again only once the client had every earlier report.
- **Fix.** The gateway notes each report that arrives, even if it cannot deliver it yet. After the fence, a cancel
  without one is void and is sent again at once. If the new leader cannot resend what the gateway missed, the
  gateway [fetches it first](missed_reports_delay_kill_switch_during_replay.md).
- **Test.** `repeats_a_kill_switch_that_a_failover_loses_during_a_replay` in crates/lotus-sim/src/tests/logins.rs.
