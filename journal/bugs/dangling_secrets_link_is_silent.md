# Commands were silent about a link to missing secrets

**Found by.** The independent test of the fixes in the revisions area.

**Symptom.** `DIR` was moved without `DIR.secrets`. `replace-secret` left `logins.csv` stale, and `apply-files` reported
agreement.

**Cause.** A link without a target counts as a node's copy of the directory, which has no secrets.

**Fix.** No command can find a file that was left elsewhere, so each one that would read or write it names the link and
its missing target. The stale file cannot reinstate a secret, because the venue refuses retired ones.

**Test.** `names_a_logins_file_that_is_a_link_without_a_target` in `crates/lotus/tests/members/reference_files.rs`.
