# A risk group's drop copy reveals how many reports its firm has

- **Found by:** a review of the journal.
- **Symptom:** The gaps in a group's numbers, and `DropCopySkipped`, count the reports of the firm's other logins.
- **Cause:** The feed thread filters the firm's stream, and keeps its numbers.
- **Fix:** None yet. Numbers of its own need a counter for each group in the ledger, in each generation and in the recorded chunks. They also need a new kind of login, because the saved positions of existing programs are the firm's numbers, and those programs would keep seeing them.
- **Test:** `known_issue_risk_group_sees_firm_report_count` in `crates/lotus/tests/members/risk_groups.rs` is expected to fail.
