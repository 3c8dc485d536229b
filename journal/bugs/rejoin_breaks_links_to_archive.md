# `rejoin` moved the archive away, and called it deletable

- **Found by** the independent test of the site area.
- **Symptom.** The promoted site could not write its trade file, and the only copy of a day was in the superseded directory.
- **Cause.** The command renamed the directory around a relative archive, to which the other site links.
- **Fix.** It moves the archive back to its path right after the rename. That includes an absolute path inside the directory, and a link to another disk.
- **Test.** `exports_expired_lost_trades_from_the_archive_and_keeps_that_at_its_path` in crates/lotus/tests/members/standby/rejoin.rs, and `keeps_the_path_of_each_kind_of_archive`.
