# A row without a secret blocked the update of the logins file

- **Found by:** the independent test of the administration area.
- **Symptom:** `add-login` left the file as it was, and `apply-files` then revoked the new login.
- **Cause:** The update read the file with a rule that refuses such rows.
- **Fix:** It accepts them, and leaves their cells empty.
- **Test:** `keeps_a_login_that_is_added_beside_a_row_without_a_secret_or_during_apply_files` in
  `crates/lotus/tests/members/reference_data.rs`.
