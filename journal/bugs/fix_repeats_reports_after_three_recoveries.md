# Three recoveries can repeat confirmed FIX reports

Status: open

- **Found by** the review of [an earlier fix](second_recovery_hides_fix_reports.md).
- **Symptom.** If the last two generations that a session has passed are lost, it gets every report since the first generation with an id again, under the same `ExecID`s.
- **Cause.** Its checkpoint has only two forks for each partition.
- **Not fixed.** A full list is exact, but has no bound, and a checkpoint is journaled at every confirmation.
- **Test.** `known_issue_fix_repeats_reports_after_three_recoveries` in `crates/lotus-fix/tests/acceptor/known_issues.rs`.
