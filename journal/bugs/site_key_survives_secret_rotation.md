# The holder of a retired admin secret could stop the venue

- **Found by** the independent test of the access area.
- **Symptom.** A login with a forged proof of a later site epoch superseded the site.
- **Cause.** The key of the proof was in `GET /site` and in each data directory, and no command replaced it.
- **Fix.** From cluster version 5, the key derives from the stored value and the admin secret. A node verifies with each accepted secret, and signs with [one that the other site has](retired_old_site_ignores_promotion_token.md).
  Replacing the stored key instead would have needed its own rotation across both sites, after the retirement. Authenticating the login first would leave the attack to any member.
  **Cost:** once the promoted site has retired a secret, its clients no longer stop a cut-off old site that has only that one. The hole stays open until the upgrade is finalized.
- **Test.** `ignores_a_site_token_that_a_retired_admin_secret_has_signed` in crates/lotus/tests/members/standby/secrets.rs.
