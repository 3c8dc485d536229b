# A restore without the current files revives a revoked login

Status: fixed

- **Symptom.** Back up, `revoke-login`, and restore on another machine. The old secret worked again, without a notice. The same happened if the original file was damaged,
  or if the file given to `lotus init` had no rows left. A revoked firm returned likewise.
- **Cause.** The restore took the absence of a file for the absence of a revocation. The manual said so, which protected nobody.
- **Fix.** Without both a firms file and a logins file, the restore fails until the operator chooses `--unconfirmed-logins keep` or `lock`.
- **Rejected.** Locking by default: an operator who only forgot the files would find out after the first start, with 60,000 secrets to replace. Taking a file without rows
  for "all revoked": it can also be a sample that was emptied, and a revocation cancels orders.
- **Limit.** Nothing proves that a file is current. The original cluster's lacks a revocation that was made with another `--dir`, so it [no longer counts](restore_trusts_outdated_files.md).
- **Test.** `asks_about_the_logins_if_no_file_shows_the_revocations_after_the_backup`.
