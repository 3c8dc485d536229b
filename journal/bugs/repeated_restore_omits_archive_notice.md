# A repeated restore did not say that the new archive depends on the old one

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** with a relative `archive_directory`, neither the killed restore nor its repetition said to keep the old days. This was never released.
- **Cause:** the notice counted only the links that the same run had created.
- **Fix:** it counts the links that exist.
- **Test:** `names_the_old_archive_again_if_a_killed_restore_has_linked_it` in `lotus-admin`.
