# After a restore, `trade-file` failed for a day whose first parts were archived

**Found by.** The independent test of the operations area.

**Symptom.** It reported that the history is no longer retained, for as long as the day lasted.

**Cause.** A restored cluster has a new id, and read only the copies with that id.

**Fix.** The search for a day's parts covers the directories of all clusters in `archive_directory`. A copy is used, as before,
only if it ends with the very entry at which the later history starts. Nothing of another cluster is moved or written.

**Test.** `traces_and_lists_the_trades_of_an_archived_part_also_after_a_restore` in `crates/lotus/tests/members/storage/mod.rs`.
