# Moving the operator's directories broke the links to the secrets

**Found by.** The independent test of the fixes in the administration area.

**Symptom.** After `DIR` and `DIR.secrets` were moved together, commands found no secrets and left `logins.csv` stale.

**Cause.** The fix of `init_directory_has_plain_secrets` made absolute links.

**Fix.** They are relative.

**Test.** `finds_the_secrets_after_both_directories_have_moved` in `crates/lotus/tests/members/deployment.rs`.
