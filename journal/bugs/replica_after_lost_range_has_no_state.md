# A replica without a snapshot after a lost range never got a state

Status: fixed

- **Found by** group seed 14,000,818,815 at `14ae5c28`.
- **Symptom.** Every replica had lost the same range. One had returned from a tombstone, and so had entries after that range but no snapshot. It could never rebuild its state, although its peers had later snapshots.
- **Cause.** A backfill asked for a snapshot beyond its gap only if the source's history started after the gap, and not if the source had the gap too.
- **Fix.** It also asks a source whose terms show such a snapshot, unless it has one itself. That stores one more snapshot of committed entries, and the source still counts as lacking the range.
- **Test.** `fetches_a_later_snapshot_if_its_state_depends_on_a_lost_range`.
