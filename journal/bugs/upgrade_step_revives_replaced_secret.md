# After the upgrade, `apply-files` reinstated a secret that 0.1.0 had replaced

**Found by.** The independent test of the operations area.

**Symptom.** The upgrade step `apply-files --confirm` made a leaked secret valid again and retired the member's current one. It also
reverted tick and lot sizes.

**Cause.** The commands of 0.1.0 never update the CSV files. The import skipped such an outdated row without retiring its secret, and the
step applied the files before `write-files` had corrected them.

**Fix.** The import retires the secret of a row if the stored login has another or is revoked. The step now only lists the differences;
the operator removes records with `revoke-login` and `delist-instrument`, so no outdated size is applied. Cost: a secret that was put into
such a row under 0.1.0, where it had no effect, is refused too. So is a differing row of a node that continues another's import.
A secret between two replacements by 0.1.0 is in no row, and is retired only if the log still has it. That is [another bug](upgrade_forgets_replaced_secret.md).

**Test.** `refuses_the_secret_in_a_row_that_release_0_1_0_had_overridden` in `crates/lotus/tests/members/storage/upgrade.rs`.
