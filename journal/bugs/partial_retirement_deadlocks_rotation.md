# A forgotten `--retire` blocked the next rotation

- **Found by** the independent test of the procedures area.
- **Symptom.** The standby site could neither rotate nor retire, and accepted a secret of two rotations ago.
- **Cause.** `--retire` refused whenever the two current secrets differed.
- **Fix.** It proceeds if the other site's previous secret is this site's current one. Refusing the next rotation instead would block it after the loss of that site.
- **Test.** `retires_a_forgotten_secret_after_the_other_site_has_started_the_next_rotation` in crates/lotus/tests/members/standby/secrets.rs.
