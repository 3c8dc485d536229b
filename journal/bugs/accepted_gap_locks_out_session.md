# An accepted loss of history left a session without reports

- **Found by** the independent test of the operations area.
- **Symptom.** A session whose next report was in the lost range got neither `ReportsExpired` nor `ReplayComplete`, while its orders traded.
- **Cause.** The replay was retried as if a backfill could end.
- **Fix.** That of [the backups](accepted_gap_blocks_backups.md): the history starts after the gap, so earlier reports have expired.
- **Test.** `starts_replays_after_a_lost_gap_without_counting_it_as_expired` in `lotus-journal`.
