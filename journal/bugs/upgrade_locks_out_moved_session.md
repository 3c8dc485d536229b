# The upgrade locked out a session that had moved to another firm

- **Found by:** the independent test of the tools area.
- **Symptom:** A session's row had got another firm under 0.1.0, and it had not logged in since. The upgrade canceled its orders,
  and every login was refused.
- **Cause:** 0.1.0 moved such a session at its next login. Later releases refuse that attach, and the upgrade revoked the session.
- **Fix:** The upgrade logs an auxiliary attach that moves the session and keeps its orders. A deleted session's id that
  `add-login` gives to another firm is still refused, because it would replay the old firm's reports.
- **Test:** `keeps_the_orders_of_a_session_whose_row_has_another_firm_at_the_upgrade_from_format_1` in
  `crates/lotus/tests/members/storage/fixture.rs`.
