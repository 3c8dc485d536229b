# A restore trusts outdated firms and logins files

Status: fixed

- **Symptom.** Back up, run `revoke-login 1` with `--dir` set to a copy of the cluster directory, and restore. The restore succeeds, and the old secret is valid again.
  It only prints a notice that names the file that it has trusted. `revoke-firm` and `replace-secret` update the files in the same way, but only `revoke-login` is tested.
- **Cause.** The backup ends before the revocation, and the command updates only the files in its own `--dir`. `resolve_unconfirmed_logins` accepts any readable file of the
  original cluster as current, and then ignores `--unconfirmed-logins`, including `lock`.
- **Fix.** The original cluster's files can withdraw access, but no longer confirm it. Unless the operator gives both files to `lotus init`, the restore fails until they choose
  `--unconfirmed-logins keep` or `lock`. `lock` now applies whatever files exist, and every other restore says that it cannot verify the logins.
- **Rejected.** Asking the original cluster, because it is usually lost. A marker in the original directory, because a command with another `--dir` cannot write one.
  Locking by default, for the reason in [the earlier fix](restore_without_files_revives_login.md).
- **Test.** `does_not_trust_original_files_that_lack_a_revocation_with_another_directory`.
