# A login that the logins file omitted at a restore kept its orders

- **Found by:** the independent test of the feeds.
- **Symptom:** the session could not log in and `revoke-login` did not know it, but its order traded.
- **Cause:** the first start imported no record for the missing row, so no partition learned of a revocation.
- **Fix:** `restored-reference.json` has each row of the backup as revoked or delisted. The import uses that record if it has no other for
  the key. Cost: a first start with an incomplete file cancels
  orders, as `apply-files --confirm` does.
- **Test:** `revokes_or_delists_the_rows_that_the_files_omit_after_a_restore` in `crates/lotus/tests/members/storage/copies.rs`.
