# A restore before `write-files` revives a revoked login

Status: fixed

- **Symptom.** Back up, `revoke-login`, and restore, with or without the cluster's current files. The login worked again with its old secret, without a notice.
  The same held for `revoke-firm` and `delist-instrument`.
- **Cause.** A restore learns of later revocations from the operator's files. These three commands changed no file, so that they never waited for the directory's lock.
  A restore into a new directory also read only the original logins file, not the firms file.
- **Fix.** They still commit without the lock, and then take it to remove or mark the row. The backup records the path of the firms file.
  A restore without the current files [asks the operator](restore_without_files_revives_login.md).
- **Test.** `keeps_revocations_and_delistings_after_the_backup_without_write_files`.

## With another operator's directory

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** a second operator revoked a login with their copy of the directory. The first gave their own files to `lotus init`, and the documented restore made the login valid again.
- **Cause:** the restore took any files that `lotus init` had got as current. [The previous fix](restore_trusts_outdated_files.md) had only moved that trust.
- **Fix:** the backup and those files are the same with and without the revocation, so no file is trusted. A restore of a backup with logins always needs `--unconfirmed-logins`.
  `lock` revives nothing, and `keep` is the operator's waiver. Scripts that restore need that option.
- **Test:** `does_not_trust_original_files_that_lack_a_revocation_with_another_directory`. It replaces the reproduction, which expects a restore without the option to succeed:
  in the same situation it requires that restore to fail, and `lock` to refuse the login.
