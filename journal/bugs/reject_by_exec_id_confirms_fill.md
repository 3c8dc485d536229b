# A fill that a message j without 45 had rejected counted as confirmed

- **Found by:** the independent test of the logins area.
- **Symptom:** The member rejected a fill with its `ExecID` in 379, and no `Logon` repeated it.
- **Cause:** The acceptor read only `RefSeqNum`, which is optional in a message j.
- **Fix:** Without 45, the `ExecID` in 379 names the report. If it names none and 372 is a report type, the next `Logon` repeats every report since the numbers restarted.
- **Test:** `repeats_a_report_whose_business_reject_has_no_message_number` in `crates/lotus-fix/tests/acceptor/member_rejects.rs`.
