# The logins file of a restore gave a session to another firm

- **Found by:** a review of the fix for omitted logins, and by the independent test of the operator's tools.
- **Symptom:** the venue listed the session under the new firm and refused its logins, while its orders traded for the former firm.
- **Cause:** the first start imported the row without comparing it with the backup.
- **Fix:** the node refuses the file and names the row, as `apply-files` does. Revoking the session instead would cancel its orders
  because of a typing error.
- **Test:** `refuses_a_row_that_gives_a_session_of_the_backup_to_another_firm` in `crates/lotus/tests/members/storage/copies.rs`.
