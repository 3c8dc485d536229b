# A partition that a cut made miss `end-day` stayed closed for the next scheduled day

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** the cut ended after the next scheduled open. The partition then ended its day and stayed closed, while the others traded.
- **Cause:** it had applied that opening to the previous day, and a transition is never repeated.
- **Fix:** it enters the schedule's phase if another partition has opened the day and the scheduled day began after the operator's end.
  The rule reads only logged state, so a failover between the end and the opening loses neither. The command has a scheduled time, since
  one without would release the hold after a restore.
- **Test:** `follows_the_other_partitions_after_a_cut_during_an_end_by_an_operator` in `lotus-partition`.
