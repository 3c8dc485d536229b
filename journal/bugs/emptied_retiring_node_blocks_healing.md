# A node that returned with an empty disk during its healing kept that from ending

**Found by.** The independent test of the operations area.

**Symptom.** In a partition that had removed a day, the new replica stayed `backfilling` and the old one `retiring`.

**Cause.** A gap expires once every voter and running retiring replica has answered that it lacks the entries. An empty replica
answers like one whose archive is behind, which does not count, and a retiring one is never refilled.

**Fix.** That answer counts as lacking if it comes from a retiring nonvoter that has archived nothing. An expiry still needs a peer
whose retention has removed the entries. Elections, Recovery and membership are unchanged.

**Test.** `expires_a_gap_although_a_retiring_replica_is_empty` in `crates/lotus-replication/src/simulation/tests/retention.rs`.
