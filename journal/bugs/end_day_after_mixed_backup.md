# end-day reported a closed market that kept trading

- **Found by:** the independent test of the operations area.
- **Symptom:** after the restore of a backup that overlapped an end of day, the partitions of the later day stayed open.
- **Cause:** the command ended only the lowest day number.
- **Fix:** it ends the highest day that any partition has opened, and partitions that are behind end each day up to it.
  `phase` first ends a day that has ended elsewhere, so a restored market opens with one number.
- **Test:** `opens_and_ends_the_same_day_in_a_partition_that_has_missed_requests` in `lotus-sim`.
