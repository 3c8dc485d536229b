# A restored cluster accepted a leaked secret although its logins file was current

**Found by.** The independent test of the storage area.

**Symptom.** For a login whose secret had ever been replaced, the first start ignored a newer secret and a deleted row.

**Cause.** [An earlier fix](restore_imports_retired_secret.md) gave the login of the backup precedence over the file.

**Fix.** It has precedence only if the row in the file has one of its retired secrets.

**Test.** `follows_a_newer_logins_file_at_the_first_start_after_a_restore` in `crates/lotus/tests/members/storage/copies.rs`.
