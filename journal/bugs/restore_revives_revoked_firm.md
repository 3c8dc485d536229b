# A restore with the current files revives a revoked firm

Status: fixed

- **Symptom.** Back up, `revoke-firm`, `write-files`, `lotus init` with those files, and restore there. The firm's logins were active again, without a notice.
- **Cause.** `write-files` omits a revoked login, but keeps the rows of a revoked firm and of its logins. No file could say that a firm was revoked.
- **Fix.** The firms file has an optional column `is_revoked`, which `revoke-firm` and `write-files` fill. A first start, a restore and `apply-files` obey `yes`;
  no file ends a revocation. Omitting the rows instead would delete the secrets that `restore-firm` makes valid again.
- **Test.** `revokes_a_firm_that_either_the_backup_or_the_firms_file_has_revoked`.
