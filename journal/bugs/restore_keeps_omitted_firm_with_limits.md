# A firm with its own limits stayed active although the files of a restore omitted it

- **Found by:** a review of the fix for omitted logins.
- **Symptom:** `admin firms` showed the firm as active, and it could get new logins.
- **Cause:** the backup has a record for such a firm, which took precedence over the revoked one for a missing row.
- **Fix:** the import revokes or delists every record of the backup whose row is missing.
- **Test:** `revokes_or_delists_the_rows_that_the_files_omit_after_a_restore` in `crates/lotus/tests/members/storage/copies.rs`.
