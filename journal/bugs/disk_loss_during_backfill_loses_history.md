# Healing looked complete before the new replica had the history

Status: open for a second disk loss; no fix exists

- **Found by** the independent test of the admitted area.
- **Symptom.** Three disks were lost in turn, each after `lotus status` had stopped listing the previous node and every `/ready` was 200. The old history was lost.
- **Cause.** The dead replica left the layout once its replacement voted, and `/ready` ignores the gap of a healed replica.
- **Fix.** The dead replica [stays listed](drain_deletes_last_copy_of_history.md) until every voter holds the history, so the documented condition is sufficient. `/ready` still [ignores that gap](healing_withdraws_gateway.md): load balancers use it, and healing would withdraw a zone's gateways. Nothing can restore history whose three disks are all destroyed before one backfill has ended.
- **No fix exists for a second loss.** A range commits on B and C while A is down. B loses its disk, and C loses its disk before B has copied that range. No disk has the entries then, and a snapshot does not determine them: take two runs that differ only in the size of an order which is entered and canceled within the range. The survivors have the same books, and a digest cannot be inverted, but the two runs must replay different reports.
  - No order of the copying avoids it. C can fail directly after B, before any byte has moved. Withholding B's vote until its backfill ends saves no entry, and stops trading meanwhile.
  - Requiring three copies for a commit gives up the failover. Five replicas or an `archive_directory` give further copies.
- **Test.** `known_issue_disk_loss_during_backfill_loses_history` is an expected failure. For the fix: `keeps_a_replaced_replica_until_every_voter_has_the_history`.
