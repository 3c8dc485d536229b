# A restore ignored a firm's new name

- **Found by:** the independent test of the operations area.
- **Symptom:** A firm with limits kept its former name although the operator's file had a new one. A risk group that only the logins file had was ignored too.
- **Cause:** The backup's whole record, which is kept for the limits, replaced the row.
- **Fix:** The name comes from the row. Another risk group is refused, as another firm is. A row without one keeps the backup's, because its file may predate the column.
- **Test:** `applies_the_new_name_of_a_firm_with_limits`, `refuses_a_row_that_gives_a_session_of_the_backup_a_risk_group`.
