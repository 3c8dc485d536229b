# One firm's cancels got another's kill switch refused

- **Found by** the independent test of the core area.
- **Symptom.** With 48,000 cancels of one firm in flight, another firm's cancel and kill switch got `Overloaded`.
- **Cause.** The leader's capacity for uncommitted cancels had no share for each firm.
- **Fix.** Beyond that capacity there is a reserve of one `commit_window`. Each firm gets a sixteenth of it for
  cancels, and another for mass cancels and kill switches.
- **Test.** `sequences_a_cancel_and_a_kill_switch_while_another_firm_fills_the_commit_window` in
  crates/lotus-sim/src/tests/requests.rs.
