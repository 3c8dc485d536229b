# A restore overwrites the operator's files, and revives old secrets

Status: fixed

- **Symptom.** After a backup, one login was revoked and another got a new secret. `lotus init` got the current files, and `lotus restore` ran in
  that directory. It replaced the files without a notice, and both old secrets traded.
- **Cause.** The restore could not tell the samples of `lotus init` from the operator's rows, and replaced both.
- **Fix.** `lotus init` records which files are samples. See [secrets from files](../secrets-from-files.md).
- **Tests.** `keeps_the_files_that_the_operator_gave_to_init_and_names_their_differences`,
  `locks_a_login_that_the_original_logins_file_has_changed_since_the_backup`.
