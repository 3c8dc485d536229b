# A restore accepted the backup of a later release

- **Found by:** the independent test of the operations area.
- **Symptom:** The restore succeeded, and the nodes then never started a partition.
- **Cause:** The description stated only the file format, which a new rule or snapshot layout does not change.
- **Fix:** From cluster version 5 it has `cluster_version`, the highest that a node reports before or after the copying. A reader refuses a higher one than its own, and 0.4.0 refuses the unknown field. Backups from before the finalization omit it, so 0.4.0 still restores them.
- **Test:** `states_the_cluster_version_of_a_backup_and_refuses_a_later_one`.
