# An accepted loss of history blocked every backup and rolling restart

- **Found by** the independent test of the operations area.
- **Symptom.** Days after `replace --accept-data-loss`, `lotus backup` failed with "lacks entry 1", and no replica ever became ready.
- **Cause.** [The earlier fix](accepted_gap_blocks_archiving.md) told only the archiving about a lost gap. Everything else still waited for a backfill.
- **Fix.** A lost gap no longer makes a replica incomplete, and replays and backups start after it. It still does not count as expired, so nothing is removed without a copy, and the status and the metric
  still show it. It stays lost while a peer that has answered is down, and is requested again every ten election timeouts.
  Safety: readiness lets the planner delete a retiring replica, but a gap is lost only if every retiring replica, dead or running, has said that it lacks it. Votes and commits do not depend on it.
- **Tests.** `reports_a_gap_as_lost_only_if_every_voter_and_retiring_node_lacks_it` in `lotus-replication`, and `starts_replays_after_a_lost_gap_without_counting_it_as_expired` in `lotus-journal`.
- **The scripts** recognized the gap by the replicas' missing readiness, which was a part of the bug. Their set-up now reads the counts of the status.
