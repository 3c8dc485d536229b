# `lotus stream` read from an old site that waited at its start

- **Found by** the independent test of the procedures area.
- **Symptom.** It printed a discarded trade, and missed the promoted site's.
- **Cause.** The route checked only the role in the site's record.
- **Fix.** A node that waits for the other site does not answer it either.
- **Test.** `claims_hold_through_a_switchover_and_three_losses_of_a_site` in crates/lotus/tests/members/standby/claims.rs.
