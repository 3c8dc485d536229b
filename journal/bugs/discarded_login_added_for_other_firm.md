# A lost session id was added for another firm, which could not log in

- **Found by:** a review of the fix for the orders of discarded logins.
- **Symptom:** `add-login` reported that the change was in effect, and a partition refused every login.
- **Cause:** only the control group checked the id, and a forced recovery had discarded its record. A partition refuses the new firm,
  which would otherwise replay the former firm's reports.
- **Fix:** `add-login`, `apply-files` and `import-reference` ask the partitions' leaders before the commit. They ask again once the
  change is in effect, because a partition may have had no leader. Requiring every leader before the commit would make one stopped
  partition block all new logins. Cost: two more rounds of calls.
- **Test:** `adds_a_login_that_only_a_partition_knows_for_no_other_firm` in `crates/lotus/tests/members/storage/copies.rs`.
