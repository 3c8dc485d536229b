# An import took its own commits for those of another command

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `import-reference` stopped at a list of retired secrets.
- **Cause:** the import of the login had changed that list in an earlier commit.
- **Fix:** such a list is merged, and so overwrites nothing. It is exempt from the check, as revocations are.
- **Test:** `imports_retired_secrets_that_an_earlier_commit_of_the_import_has_changed` in `crates/lotus/tests/members/reference_files.rs`.
