# After an upgrade, a dead node kept a session from trading

Status: fixed

- **Found by:** a review of the journal and the manual, with an independent test.
- **Symptom:** After the upgrade from 0.3.0, one dead node kept a session from trading for as long as it stayed dead.
- **Cause:** Under 0.3.0 each node removed days by its own setting. The dead node may retain days that the others have removed, so [no boundary is logged](../retention-boundary.md#limits-of-the-plan), a replay of those reports waits, and its session cannot trade.
- **Why silence cannot decide.** The node is dead in one run, and returns a moment later with those reports in another. The first needs `ReportsExpired`, and the second the reports, because a session gets them in order.
  A timeout was [the earlier bug](silent_replica_expires_retained_reports.md).
- **Fix:** That upgrade stops every node, so beside a dead one it needs `lotus admin resume-without`. The replicas record the nodes that it names. While only those have not reported, a session's replay skips what the others lack.
  No boundary is logged, so nothing is deleted, and the reports can be replayed again once the node returns. Subscribers still wait.
- **After a further restart** the session waited again, because the record was in memory; the independent test of replicas showed that. A replica now stores it as an empty file once a replay depends on it, and removes that when the node returns.
  Release 0.4.0 ignores the file. A record of the control group was rejected: this file needs neither a leader nor a new kind of record.
- **Test:** `skips_the_reports_that_only_an_excused_replica_holds_until_it_returns` in `lotus-sim`.
- **The original script** now stops at the question of `resume-without` about old machines, because its start follows 0.3.0. It passes with `--old-machines-are-erased`.
