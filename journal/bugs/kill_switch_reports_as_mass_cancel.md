# A member's kill switch is reported as a mass cancel

Status: fixed

- **Symptom:** a drop copy showed an engagement and a release alike, as a mass cancel of 0 orders, and a member could not ask for the state.
- **Fix:** from rules version 4 the outcome is `KillSwitchState`, with both switches, and `KillSwitchStatusRequest` asks for it. A field appended to
  `MassCanceled` would have broken every Rust pattern that lists its fields, and left the report misnamed.
- **Test:** `reports_both_kill_switches_to_a_query_and_in_the_drop_copy` in `crates/lotus/tests/members/protection.rs`.
