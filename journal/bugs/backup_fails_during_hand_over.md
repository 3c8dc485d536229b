# A backup failed during a hand-over

- **Found by:** `backs_up_nodes_that_run_as_a_service_user`, on a loaded host.
- **Symptom:** `lotus backup` failed with "partition 0 has no leader", just after a restart of a healthy cluster.
- **Cause:** it read the status once. That shows no leader during an election, or while the leadership returns to its preferred node; the run's logs were not kept, so which one is unknown.
- **Fix:** it waits up to 10 s for every leader.
- **Test:** only that one, which meets the moment by chance.
