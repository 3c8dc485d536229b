# A local restore lost a relative `archive_directory`

- **Found by:** the independent test of the operator's tools, from reading.
- **Symptom:** `trace` failed for an archived part of a cut day.
- **Cause:** the path was resolved in the new directory.
- **Fix:** a backup records the absolute path, and a local restore links each cluster's directory in it into the new archive. Making the setting absolute
  was rejected: new days would go into the old cluster's directory, which may be deleted. Backups of earlier releases lack the path.
- **Test:** `finds_an_archived_part_in_a_relative_archive_directory_after_a_restore` in `crates/lotus/tests/members/storage/mod.rs`.
