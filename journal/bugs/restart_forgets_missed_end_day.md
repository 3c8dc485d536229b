# After a restart of all nodes, a partition reopened a day that the others had ended

- **Found by:** the independent test of the fixes in the market area.
- **Symptom:** the first partition with a leader traded the previous day's orders. For the same reason it could skip a missed day
  that another had opened, and so leave that day's archive incomplete.
- **Cause:** the venue's day numbers were only in memory and in the logs of the other partitions.
- **Fix:** each node stores them in its file `venue-days`, and the answers of the
  [wait for a majority](isolated_partition_trades_revoked_firm.md) carry them. It costs a few small writes per day. A record of the
  control group was tried first, but days also pass while that has no quorum.
  The simulator's restore now changes the cluster id, as `lotus restore` requires. It had relied on equal versions in both clusters.
- **Test:** `ends_a_day_that_an_operator_has_ended_during_an_outage` and
  `ends_a_missed_day_that_another_partition_has_opened_before_a_restart_of_all_nodes` in `lotus-sim`.
