# One `cut-journal` expired several parts of a partition that had lost cuts

- **Found by:** the review of the fixes of trading days.
- **Symptom:** with `retained_days`, the partition removed the entries that it should have kept, and kept empty parts.
- **Cause:** it repeats the lost cuts at once, so that the archived parts of all partitions have the same numbers, and retention
  counted each.
- **Fix:** all but the last are logged as `CatchUpJournalCut`, and retention counts the series as one. It adds a command and a snapshot
  field to format 3.
- **Test:** `counts_the_cuts_with_which_a_partition_catches_up_as_one` in `lotus-sim`.
