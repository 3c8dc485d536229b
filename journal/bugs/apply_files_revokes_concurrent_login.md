# `apply-files` revoked a concurrently added login

- **Found by:** the independent test of the administration area.
- **Symptom:** With the same `--dir`, both succeeded and the login was revoked.
- **Cause:** `add-login` locked the directory only after its commit, so the record existed without its row.
- **Fix:** The [directory lock](apply_files_reverts_concurrent_setting.md) covers the commit.
- **Test:** `commits_no_change_of_the_files_while_another_command_has_the_directory` in
  `crates/lotus/tests/members/reference_data.rs`.
