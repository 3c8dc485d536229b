# `replace-secret` refused its own repetition

- **Found by:** the independent test of the access area, and that of the manual area.
- **Symptom:** After "repeating it is safe", the repetition failed with "--secret-file exists".
- **Cause:** The command refused every existing file, because it could hold the leaked secret.
- **Fix:** Until the change is confirmed, a file in the operator's directory holds the new secret's hashes and the base version.
  Only a secret file with those hashes is accepted, and only if no other command has changed the login since. Accepting any
  existing file was rejected, because it can reinstall a leaked secret.
- **Test:** `resumes_an_unconfirmed_replacement_of_a_secret_and_accepts_no_other_existing_file` in
  `crates/lotus/tests/members/reference_data.rs`.
