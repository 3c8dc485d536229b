# A catch-up appended entries after a snapshot that it had abandoned

Status: fixed

- **Found by** group seed 9,100,062,168.
- **Symptom.** The simulated archive panicked. The real one refuses such an append, and the catch-up starts again.
- **Cause.** The source had removed one snapshot, so the transfer skipped past it and asked for a later one. The first part of that made it forget where it had skipped from. The source then failed, and the next was asked for the entries after the first snapshot.
- **Fix.** Only the last part of a snapshot ends the skip.
- **Test.** `asks_the_next_source_for_the_entries_that_an_incomplete_snapshot_would_have_replaced`.
