# A login without a secret stopped the first start

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** the nodes of a local cluster exited with "secret: the value is empty", as in 0.2.0, so the documented `apply-files` could not run.
- **Cause:** the import refused such a row. Nodes on other machines read the file with hashes, which lacks it.
- **Fix:** the import skips it, so the login does not exist until `apply-files` generates its secret. A restored venue still refuses it, because omitting a login
  of the backup would revoke it and cancel its orders. An earlier change had only added the limit to the manual, and is undone.
- **Test:** `starts_without_a_login_whose_row_has_no_secret_until_the_files_are_applied` in `crates/lotus/tests/members/reference_files.rs`.
