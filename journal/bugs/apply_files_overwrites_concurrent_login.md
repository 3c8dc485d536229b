# `apply-files` overwrote a concurrently added login

- **Found by:** the independent test of the administration area.
- **Symptom:** Both commands created one session, and the secret of `add-login` did not work.
- **Cause:** A login that has never changed has version 0, so the precondition missed its creation.
- **Fix:** `apply-files` creates a login as `add-login` does, which fails if it exists.
- **Test:** `keeps_a_login_that_is_added_beside_a_row_without_a_secret_or_during_apply_files` in
  `crates/lotus/tests/members/reference_data.rs`.
