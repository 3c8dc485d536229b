# `Reports expired` skipped `History changed`

- **Found by** the independent test of the FIX area.
- **Symptom.** A session that logged on after retention had removed the day of a restore never learned that one of
  its fills was void.
- **Cause.** The expired range ended at the oldest snapshot, beyond the fork, so the replay never reached the fork.
- **Fix.** `find_answer` ends the range at the next fork, for native sessions too.
- **Test.** `tells_a_fix_member_of_a_restore_whose_day_has_expired` in crates/lotus/tests/members/generations.rs.
