# An older export admitted a revoked firm and returned withdrawn roles

Status: fixed

- **Found by** the independent test of the access area, by reading.
- **Symptom.** After `revoke-firm` and `set-roles`, `import-reference` of an earlier export let both logins trade again, and said nothing.
- **Cause.** Only secrets were protected against an outdated file.
- **Fix.** An import keeps both withdrawals, and names the command that reverses each.
- **Test.** `imports_neither_a_revoked_firm_nor_a_withdrawn_role_from_an_older_export`.
