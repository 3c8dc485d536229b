# Concurrent `set-limits` commands lost a limit

- **Found by:** the independent test of the access area, and that of the manual area as `concurrent_set_limits_loses_a_limit`.
- **Symptom:** Two commands for different limits of one firm both succeeded, and only one limit was in effect.
- **Cause:** The command read all limits and wrote them back without a precondition. `apply-files` did the same with whole
  records.
- **Fix:** A request names the version that its command has read, and the node rejects a change of a record with a later version.
  Comparing values would miss a change and its reversal. Revocations and delistings are exempt, because they overwrite nothing.
  Cost: one of two concurrent commands on a record fails, and the body of `POST /reference/changes` has changed.
- **Test:** `rejects_a_change_of_a_record_that_has_changed_since_it_was_read_unless_it_revokes` in
  `crates/lotus/tests/members/reference_data.rs`.
