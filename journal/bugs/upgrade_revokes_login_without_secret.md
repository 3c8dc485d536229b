# The upgrade from 0.1.0 dropped a login whose row had no secret, and canceled its orders

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** the first start of 0.3.0 treated that login as deleted. This regression was never released.
- **Cause:** a change had made the first start skip such a row, so that `apply-files` could generate its secret. But the import also runs when
  the partitions already have orders, and there an omitted login is a revoked one.
- **Fix:** that change is undone. As in 0.2.0, the node names the row and does not start, which loses nothing.
- **Test:** `imports_no_files_with_a_login_that_has_no_secret` in `crates/lotus/tests/members/reference_files.rs`.
