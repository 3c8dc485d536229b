# A secret that a newer logins file had superseded at a restore could return

**Found by.** The independent test of the operations area.

**Symptom.** A restored cluster first started with a logins file that was newer than the backup. `apply-files --confirm` with the older
file then reinstated the leaked secret. A login that the newer file omitted could return in the same way.

**Cause.** The import let the file win without retiring the backup's secret, and the check of retired secrets skipped new logins.

**Fix.** `restored-reference.json` has a fingerprint of each secret of the backup, and the import retires those that it does not put into
effect. After the import, the check also covers a session without a record. Cost: if the first start had a wrong file, the affected
members need new secrets, as they do after `apply-files` with that file.

**Test.** `retires_the_secrets_of_a_backup_that_a_newer_logins_file_replaces_or_omits` in `crates/lotus/tests/members/storage/copies.rs`.
