# A command that waited for the directory undid a later revocation

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `replace-secret` and `restore-firm` waited behind a long `apply-files`, and then restored a login and a firm that had been revoked meanwhile.
- **Cause:** they read their base version after the lock, which a revocation does not take.
- **Fix:** they, `import-reference` and the other changes of one record read it before the lock. Cost: of two queued changes of one record, the second fails.
- **Test:** `keeps_a_revocation_that_is_made_while_a_command_waits_for_the_directory` in `crates/lotus/tests/members/concurrent_commands.rs`.
