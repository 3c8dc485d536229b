# After a restart of all nodes, a partition reopened a day that the others had ended

- **Found by:** the independent test of the fixes in the market area.
- **Symptom:** the first partition with a leader traded the previous day's orders. For the same reason it could skip a missed day
  that another had opened, and so leave that day's archive incomplete.
- **Cause:** the venue's day numbers were only in memory and in the logs of the other partitions.
- **Fix:** the control group's leader stores them in a record, and the answers of the
  [wait for a majority](bug-isolated_partition_trades_revoked_firm.md) carry them too. It costs up to three small commits of the control group
  per day. Ending a day does not wait for them. If the control group has no quorum from the end of day until all nodes restart, the numbers
  again come only from the other partitions' leaders.
  The simulator's restore now changes the cluster id, as `lotus restore` requires. It had relied on equal versions in both clusters.
- **Test:** `ends_a_day_that_an_operator_has_ended_during_an_outage` and
  `ends_a_missed_day_that_another_partition_has_opened_before_a_restart_of_all_nodes` in `lotus-sim`.
