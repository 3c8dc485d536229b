# A source that lost power during a transfer stopped a partition's copying for 40 s

- **Found by** the independent test of the upgrade area.
- **Symptom.** The primary traded on, and the lag grew to 40 s.
- **Cause.** Only the whole body had a timeout.
- **Fix.** A transfer without progress for 2 s fails, and the standby turns to another replica.
- **Test.** `leaves_a_node_that_stops_in_the_middle_of_its_answer` in crates/lotus/src/commands/node/admin/site_link.rs.
