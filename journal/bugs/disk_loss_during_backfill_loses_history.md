# Healing looked complete before the new replica had the history

- **Found by** the independent test of the admitted area.
- **Symptom.** Three disks were lost in turn, each after `lotus status` had stopped listing the previous node and every `/ready` was 200. The old history was lost.
- **Cause.** The dead replica left the layout once its replacement voted, and `/ready` ignores the gap of a healed replica.
- **Fix.** The dead replica [stays listed](drain_deletes_last_copy_of_history.md) until every voter holds the history, so the documented condition is sufficient. `/ready` is unchanged: load balancers use it, and healing would withdraw a zone's gateways. Nothing can restore history whose three disks are all destroyed before one backfill has ended.
- **Test.** `keeps_a_replaced_replica_until_every_voter_has_the_history`.
