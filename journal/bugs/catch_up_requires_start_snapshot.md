# A catch-up stalled on a source that lacked the start of its retained history

- **Found by** group seeds 3200380545 and 3200395401.
- **Symptom.** After a forced recovery, the lagging survivor never caught up, so the group elected no leader.
- **Cause.** The entries that it needed had expired on the only source. It then asked for the snapshot at which that source's history starts, and for nothing else. The source lacked that snapshot in one seed and the entries after it in the other, but had a later snapshot in both.
- **Fix.** If either request fails, the replica asks the same source for any later snapshot, provided that it may discard its log. The backfill requests what it has skipped. No message or file changes.
- **Tests.** `adds_voters_to_a_sole_voter_that_lacks_the_snapshot_at_its_first_index` uses real archives. `catches_up_from_a_source_that_lacks_the_start_of_its_retained_history` runs the seeds, which no longer reach this case since the restart rule changed the simulation. `forces_a_sole_voter_from_its_newest_snapshot_if_its_log_ends_before_the_retained_history` catches the planted bug `RequireStartSnapshot`.
