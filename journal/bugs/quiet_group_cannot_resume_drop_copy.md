# A quiet risk group could not resume its Python drop copy

- **Found by:** the independent test of the storage area.
- **Symptom:** a restart raised `ExpiredError` although the group had missed nothing.
- **Cause:** `DropCopySkipped` advanced the channel but not the saved position.
- **Fix:** whenever a partition has no undelivered copy, its position is that of the channel. The Rust subscriber already advanced its position.
- **Test:** `test_saves_the_end_of_skipped_reports_after_the_earlier_copies`.
