# Unanswered limit checks keep another firm from using its credit

- **Found by** the independent test of the limits area.
- **Symptom.** While twelve firms above their lowered limits retried refused orders, a thirteenth with a first limit and no exposure got `InsufficientCredit`.
- **Cause.** `send_limit_checks` always spent its budget of 64 messages from the lowest scope. Each refusal made an unanswerable check due again, so those of higher scopes were never sent.
- **Fix.** A pass starts at the first check that the previous one has skipped, and wraps around. The budget is unchanged, so a check can still wait for one rotation.
- **Test.** `confirms_a_limit_while_the_checks_of_lower_scopes_exceed_the_message_budget` in `crates/lotus-sim/src/tests/credit/limit_changes.rs`.
