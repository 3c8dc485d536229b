# A restore ignored the newer logins file for the sessions of a revoked firm

- **Found by:** the search for other records that take precedence over the files of a restore, and by the independent test of the operator's tools.
- **Symptom:** a session had had its secret replaced once, and its firm was revoked at the backup. The first start kept the backup's secret
  although the file had a newer one or omitted the session, so `restore-firm` admitted the old secret.
- **Cause:** the import took the login of a revoked firm for a revoked login, whose record always counts.
- **Fix:** only a login without a secret counts as revoked there.
- **Test:** `follows_the_logins_file_for_the_sessions_of_a_revoked_firm_after_a_restore` in `crates/lotus/tests/members/storage/copies.rs`.
