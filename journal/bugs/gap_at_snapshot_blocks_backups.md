# A lost gap that ended at the newest snapshot made backups fail

- **Found by** the independent test of the recovery fixes.
- **Symptom.** The survivor of a forced recovery had lost an entries file whose last entry was that of its newest snapshot. The partition traded, but `lotus backup` reported a missing snapshot. With `archive_directory` no later snapshot was written either.
- **Cause.** A copy starts with an entry and the snapshot at the same index. Here the snapshot had no entry, and the next entry had no snapshot.
- **Fix.** The backup computes that snapshot from the previous one, with the amendments of the later entries, and writes it only into the copy. It costs one load of the state and one more pass over the log, in that case only.
  [Another fix](damaged_lost_gap_blocks_archiving.md) lets the archiving continue. [A third](gap_at_snapshot_loses_next_day.md) archives that snapshot.
- **Test.** `starts_a_backup_after_a_lost_gap_that_ends_at_the_newest_snapshot` in `lotus-partition`.
