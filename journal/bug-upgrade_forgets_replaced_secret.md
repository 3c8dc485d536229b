# A secret that an earlier release replaced can be put into effect again

Status: open

- **Found by** the review of [an earlier fix](bug-upgrade_step_revives_replaced_secret.md).
- **Symptom.** Release 0.1.0 had replaced a secret, and no row had it at the upgrade. `apply-files --confirm` later accepted a row with it, although the manual
  says that the venue remembers the last 512 secrets of each login. Release 0.2.0 keeps no list either.
- **Cause.** Those releases overwrite a login's record, so the upgrade knows only the secret in effect and the one in the row.
- **No complete fix is possible.** Once the control group's log has been compacted, no file of the venue has the earlier hash. Delete older copies of the logins file.
- **Test.** `known_issue_upgrade_forgets_replaced_secret` in `crates/lotus/tests/members/storage/upgrade.rs`.
