# A secret that an earlier release replaced can be put into effect again

Status: fixed

- **Found by** the review of [an earlier fix](upgrade_step_revives_replaced_secret.md).
- **Symptom.** Release 0.1.0 had replaced a secret, and no row had it at the upgrade. `apply-files --confirm` later accepted a row with it.
- **Cause.** A file's secret counted as new unless the venue remembered it as replaced. Releases 0.1.0 and 0.2.0 remembered none.
- **Fix.** [No file changes a secret](../secrets-from-files.md).
- **Tests.** `refuses_a_secret_that_release_0_1_0_replaced_and_never_logged`, `refuses_a_secret_that_release_0_2_0_replaced`.
