# An old export reinstated a replaced secret of a revoked login

**Found by.** The independent test of the fixes in the revisions area.

**Symptom.** After `replace-secret` and `revoke-login`, `import-reference` of an earlier export let the first secret log
in.

**Cause.** The check for retired secrets ran only if the login still had a secret.

**Fix.** It runs whenever a login's secret changes. Cost: a revoked login can be restored only with a new secret.

**Test.** `refuses_a_replaced_secret_from_an_export_for_a_revoked_login` in
`crates/lotus/tests/members/reference_files.rs`.
