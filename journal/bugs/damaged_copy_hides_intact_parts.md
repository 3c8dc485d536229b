# One damaged archived copy blocked commands beside two intact ones

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** after one inverted bit in a removed part, `break-trade` and `journal export` failed, and after a restore so did `trade-file`.
- **Cause:** the readers selected one copy, and tried another only for a missing entry. One damaged manifest made a whole directory unreadable offline.
- **Fix:** every copy that leads to the retained history can supply entries and the first snapshot. Offline, a copy that cannot be opened is a warning
  if its partition has another. `journal verify` and `restore` still fail on any damage.
- **Tests:** `reads_archived_parts_beside_a_copy_with_any_damaged_file` in `crates/lotus-partition/src/history/archiving_tests.rs`, and
  `reads_a_day_beside_a_damaged_copy_and_fails_its_verification` in `crates/lotus-admin/src/copies/tests.rs`.
