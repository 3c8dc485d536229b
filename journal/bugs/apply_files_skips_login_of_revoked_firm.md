# `apply-files` kept the deleted login of a revoked firm

**Found by.** The independent test of the access area.

**Symptom.** The command said that the files agree, and `restore-firm` later revived the login.

**Cause.** A row was required only for active records, and every login of a revoked firm counts as inactive.

**Fix.** A login needs a row for as long as it has a secret, whatever its firm's state.

**Test.** `revokes_a_deleted_login_of_a_revoked_firm` in `crates/lotus/tests/members/reference_files.rs`.
