# A restore forgot the retired secrets

- **Found by:** the independent test of the administration area.
- **Symptom:** After a restore, an older logins file reinstated a replaced secret.
- **Cause:** Their fingerprints were in records that a backup omits.
- **Fix:** They are now a kind of reference record, which backups, exports and imports include.
- **Test:** `refuses_a_long_replaced_secret_from_an_outdated_file_also_after_a_restore` in
  `crates/lotus/tests/members/reference_data.rs`.
