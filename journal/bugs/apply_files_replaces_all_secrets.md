# `apply-files` replaced every secret if the file had none

**Found by.** The independent test of the manual area.

**Symptom.** The operator saved a `session,firm` sheet with one new row as `logins.csv`. Every member was locked out.

**Cause.** A secret was generated for each row without one, before the comparison with the venue.

**Fix.** Such a row keeps the venue's hashes, which are written into the file. Only a new session gets a secret, and the
preview says so.

**Test.** `generates_a_secret_only_for_a_new_session` in `crates/lotus/tests/members/reference_files.rs`.
