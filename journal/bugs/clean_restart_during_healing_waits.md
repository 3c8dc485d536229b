# A clean restart during healing stopped the partition

- **Found by** the independent test of the replication area.
- **Symptom.** A replica that was restarted cleanly while a dead voter was being replaced stayed `probing`, although three of the four members ran.
- **Cause.** A [restart token](restart_beside_dead_replica_waits.md) was issued only among three settled voters, and any new configuration or term voided it.
- **Fix.** Every voter holds the token, in any configuration, for as long as both keep their votes. The holders that return it must form a quorum, which replaces the assumption of three voters. This also covers the control group of five.
- **Tests.** `resumes_after_a_clean_restart_at_every_step_of_healing`, `resumes_after_a_clean_restart_beside_two_dead_voters_of_five` and `resumes_with_the_voucher_after_a_change_of_leader`.
