# After a restore, a node accepted a row that gave a revoked session to another firm

- **Found by:** a lead of the independent test of the fixes of trading days.
- **Symptom:** the row was ignored and the login stayed revoked, although the manual says that such a node does not start.
- **Cause:** the check covered the backup's rows, and a revoked login has none.
- **Fix:** it also covers the backup's records.
- **Test:** `refuses_a_row_that_gives_a_revoked_session_of_the_backup_to_another_firm` in `lotus`.
