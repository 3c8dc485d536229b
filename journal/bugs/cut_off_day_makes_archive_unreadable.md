# The archive of a day that only a cut-off partition had traded could never be read

- **Found by:** a lead of the independent test of the core under a recorded load.
- **Symptom:** `lotus journal` refused that day, because another partition had no copy of it.
- **Cause:** that partition was down for the whole day, and returned while the first was out of reach. It could not know that the day had opened,
  so it skipped it, and a skipped day is not archived.
- **Fix:** the reader accepts a missing partition if its next archived copy has the `SkipDay` of that day. Ending every missed day instead would
  [let retention remove real days](outage_misnumbers_archived_day.md).
- **Limit:** the day is still refused until that next copy exists, since nothing else in the archive tells a skipped day from a lost copy.
- **Test:** `opens_a_day_without_a_partition_only_if_that_has_skipped_it` in `lotus-admin`.
