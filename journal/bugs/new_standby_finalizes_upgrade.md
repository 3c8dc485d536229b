# A standby site that was created during an upgrade finalized it

- **Found by** reading the code.
- **Symptom.** Its nodes started at the newest version, so the first switchover logged the new rules.
- **Cause.** Every new cluster file had the newest `initial_version`.
- **Fix.** A standby site gets the primary's cluster version.
- **Test.** `gives_a_new_standby_site_the_version_of_the_primary_and_finalizes_both_together` in crates/lotus/tests/members/standby/rejoin.rs.
