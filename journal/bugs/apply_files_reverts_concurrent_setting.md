# `apply-files` reverted a concurrent `set`

- **Found by:** the independent test of the administration area.
- **Symptom:** With the same `--dir`, both succeeded and the setting had its old value.
- **Cause:** `set` commits before it writes the file, and `apply-files` took that difference for an edit.
- **Fix:** Every command that changes files locks the directory from its first read until they are written. Revocations,
  delistings and limits change no row, and wait for no lock.
- **Test:** `commits_no_change_of_the_files_while_another_command_has_the_directory` in
  `crates/lotus/tests/members/reference_data.rs`.
