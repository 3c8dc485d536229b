# A promotion after half a switchover printed no time for its losses

Status: fixed

- **Found by** the independent test of the standby site.
- **Symptom.** The old primary was lost after it had handed over some partitions. `promote` printed no time, and a sentence that reads as no loss, although another partition had lost acknowledged orders.
- **Cause.** A partition that this site has traded last has no synchronized time, and the command took that for the earliest one.
- **Fix.** Such a partition sets no limit. It lacks only what the other site has traded after a promotion, and that is later than the other partitions' last copies. The sentence remains if no partition has a time.
- **Test.** `takes_the_complete_time_from_the_partitions_that_a_switchover_has_not_handed_over`.
