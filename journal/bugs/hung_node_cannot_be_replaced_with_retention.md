# A node with a hung disk could not be replaced once retention had removed a day

- **Found by** the independent test of the operator's runbook.
- **Symptom.** `replace` timed out, and the new replica stayed `joining` with older entries missing.
- **Cause.** Its leading gap could expire only after the hung replica had answered that it lacked those entries.
- **Fix.** A retiring replica that reports a stalled disk, or no readiness at all, is not awaited, like a dead one. An expiry removes nothing, and the gap reopens when that disk responds.
  The [layout keeps that replica](healing_deletes_days_of_longer_retention.md) unless the new one's own retention ends the gap. A gap that no peer has removed by retention still awaits it.
  - The first version also passed over a full replica that was still archiving its last entries. One that answers at all is awaited as before.
- **Test.** `replaces_a_replica_with_a_hung_disk_after_retention_has_removed_a_day` in `crates/lotus-sim/src/tests/readiness.rs`.
