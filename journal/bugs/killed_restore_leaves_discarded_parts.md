# A killed restore left links to parts that the next restore discarded

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** after a killed restore and the restore of an earlier backup, exports listed discarded trades, and no day was archived. This regression was never released.
- **Cause:** a restore removed [earlier links](killed_restore_omits_archive_links.md) only if its own backup needed links.
- **Fix:** it always removes them. Only a restore does, so a directory whose restore was killed must be restored again or deleted.
- **Cost:** a hung archive now delays the restore of such a backup too, by 30 s.
- **Test:** `removes_the_links_of_a_killed_restore_for_a_backup_that_needs_none` in `lotus-admin`.
