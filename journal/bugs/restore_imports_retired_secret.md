# An outdated logins file reinstated a replaced secret after a restore

**Found by.** The independent test of the operations area.

**Symptom.** An old `logins.csv`, copied into the restored directory before the first start, made the replaced secret valid and the current one invalid.

**Cause.** Active logins were imported only from that file, and the check of retired secrets needs a current record to compare with.

**Fix.** The restored records, which take precedence over the files, include each login that has a retired secret. It is imported
[only if the file has one of those secrets](restore_overrides_newer_secret.md).

**Test.** `keeps_a_replaced_secret_out_of_the_first_start_after_a_restore` in `crates/lotus/tests/members/storage/copies.rs`.
