# The archive links of a restore passed through the old cluster's directory

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** with `archive_directory = "../archive"`, `trade-file` failed once the old directory was deleted. From reading, a restore into a directory
  from `lotus init` created no links at all.
- **Cause:** the backup recorded an absolute path that still had `..`, and only the local branch of the restore used it.
- **Fix:** the recorded path and each link's target are resolved, also if the archive does not exist yet. Both branches create the links.
- **Test:** `links_a_relative_archive_without_a_path_through_the_old_directory` in `crates/lotus/tests/members/storage/mod.rs`.
