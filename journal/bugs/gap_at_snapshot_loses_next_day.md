# After a lost gap that ended at a snapshot, retention removed a day whose copy no command read

- **Found by** the independent test of archived copies.
- **Symptom.** The replicas held every entry of the day and the snapshot before them. They archived the entries as `unreplayable-day-*`, and then removed the snapshot, so the day's trades had no readable record.
- **Cause.** [An earlier fix](damaged_lost_gap_blocks_archiving.md) accepted only a snapshot whose own entry is held.
- **Fix.** The piece starts with that snapshot and omits only its entry, which readers no longer report as damage. Computing the next snapshot, as a backup does, was rejected: the trades of the first held entry would be in no export.
- **Test.** `copies_the_snapshot_at_the_end_of_a_lost_gap_with_the_entries_after_it` in `lotus-partition`.
