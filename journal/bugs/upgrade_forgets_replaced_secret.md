# A secret that an earlier release replaced can be put into effect again

Status: open

- **Found by** the review of [an earlier fix](upgrade_step_revives_replaced_secret.md).
- **Symptom.** Release 0.1.0 had replaced a secret, and no row had it at the upgrade. `apply-files --confirm` later accepted a row with it, although the manual
  says that the venue remembers the last 512 secrets of each login. Release 0.2.0 keeps no list either.
- **Cause.** Those releases overwrite a login's record, so the upgrade knows only the secret in effect and the one in the row.
- **Partial fix.** At each start, a replica of the control group searches its snapshot and log in a background job, and retires the overwritten secrets that
  no list has. On real clusters of both releases, three successive secrets were then all refused. Before, 0.2.0's three and two of 0.1.0's were accepted.
  The lists are written just after the start, in commits of up to 256 secrets.
- **What remains cannot be fixed.** The log is compacted at every 256th entry: after 260 further changes under 0.2.0, two of the three secrets were accepted again.
  And 0.1.0 never logged the secret of a row. The venue cannot tell such a secret from a new one. Refusing every secret that an operator supplies would have to
  cover all upgraded logins for good, because neither release records which ones have changed. Delete older copies of the logins file.
- **Tests.** `retires_the_replaced_secrets_in_the_control_log_of_release_0_2_0`, and for the remainder `known_issue_upgrade_forgets_replaced_secret`,
  in `crates/lotus/tests/members/storage/upgrade.rs`.
