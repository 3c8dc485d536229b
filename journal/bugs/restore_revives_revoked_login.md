# A restore before `write-files` revives a revoked login

Status: fixed

- **Symptom.** Back up, `revoke-login`, and restore, with or without the cluster's current files. The login worked again with its old secret, without a notice.
  The same held for `revoke-firm` and `delist-instrument`.
- **Cause.** A restore learns of later revocations from the operator's files. These three commands changed no file, so that they never waited for the directory's lock.
  A restore into a new directory also read only the original logins file, not the firms file.
- **Fix.** They still commit without the lock, and then take it to remove or mark the row. The backup records the path of the firms file.
  A restore without the current files [asks the operator](restore_without_files_revives_login.md).
- **Test.** `keeps_revocations_and_delistings_after_the_backup_without_write_files`.
