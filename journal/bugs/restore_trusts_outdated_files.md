# A restore trusts outdated firms and logins files

Status: open

- **Symptom.** Back up, run `revoke-login 1` with `--dir` set to a copy of the cluster directory, and restore. The restore succeeds, and the old secret is valid again.
  It only prints a notice that names the file that it has trusted. `revoke-firm` and `replace-secret` update the files in the same way, but only `revoke-login` is tested.
- **Cause.** The backup ends before the revocation, and the command updates only the files in its own `--dir`. `resolve_unconfirmed_logins` accepts any readable file of the
  original cluster as current, and then ignores `--unconfirmed-logins`, including `lock`.
- **Workaround.** Give `lotus init` firms and logins files that have every revocation, or repeat the commands before members can reach the gateways.
- **Not fixed.** Nothing in the original directory shows that another one was used, so the restore would have to require `--unconfirmed-logins` whenever the operator gives no files.
  That changes the manual's restore command and most restore tests. Asking the original cluster is no fix, because it is usually lost.
- **Test.** `known_issue_restore_trusts_outdated_files`.
