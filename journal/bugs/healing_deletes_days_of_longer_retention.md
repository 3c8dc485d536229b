# A moved replica's node deleted the last copy of the days that only it retained

Duplicate: `crash_during_drain_deletes_retained_days`.

- **Found by** the independent test of the operator's runbook.
- **Symptom.** One zone retained every day, and the others none. The replica in that zone was down during its healing, or for 3 s of its drain. After its return it deleted day 1, which its replacement had not fetched.
- **Cause.** A gap expires without the answer of an unreachable retiring replica. The replacement then counted as complete, and the planner released the old replica.
- **Fix.** Each node reports the moving groups in which its replica has not caught up, lacks entries, or has an expired gap for which a retiring replica has not answered.
  The planner releases a partition's retiring replicas only if every target voter has reported, and none names the group. When the node returns, the gap reopens and is backfilled.
  - This only delays a release. Elections, Recovery and changes of voters are as before.
  - Keeping such a gap from expiring was rejected: the replacement could then neither become ready nor apply its own retention, in any cluster that removes days.
    With equal settings, its own retention now ends the gap, and a dead replica is released as before.
- **Cost.** If a voter retains more than its running peers hold, also after `retained_days` was raised, a dead node's replica stays `retiring`. Its removal then needs `--accept-data-loss`,
  even if it had no more than they. The peer protocol's report and the status have one more field each.
- **Test.** `keeps_a_dead_replica_whose_days_only_its_replacement_would_retain` in `crates/lotus-sim/src/tests/readiness.rs`.
