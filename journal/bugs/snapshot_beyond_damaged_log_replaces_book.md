# A survivor's own snapshot outlived its damaged log

- **Found by** the independent test of the core.
- **Symptom.** One inverted bit shortened a log to before its newest snapshot. After a forced recovery, the book had a lost order and lacked an acknowledged one.
- **Cause and fix.** Those of [the snapshot of an interrupted catch-up](snapshot_of_lost_history_replaces_book.md).
- **Tests.** The same, and `discards_the_snapshots_and_the_first_index_beyond_a_damaged_log_despite_a_power_loss` in `lotus-journal`.
