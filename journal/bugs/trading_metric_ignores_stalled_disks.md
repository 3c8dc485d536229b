# `lotus_partition_trading` stayed 1 while stalled disks stopped the partition

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** no order was accepted and `lotus status` said so, but `LotusPartitionNotTrading` never fired.
- **Cause:** the metric tested only the replica's phase. The check of the disks had been added only to the status.
- **Fix:** both use `has_working_disks`.
- **Test:** `reports_no_trading_while_the_disks_of_both_standbys_are_stalled` in `lotus`.
