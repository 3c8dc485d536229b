# After an outage over a whole day, some partitions skipped it and others ended it

- **Found by:** the independent test of the operations area.
- **Symptom:** the default trade file was empty, retention removed the last real day, and the archive had a day that never verified.
- **Cause:** a partition took any later opened day as proof that the missed one had opened, even if the others had skipped it.
- **Fix:** the venue's days include a mask of the last 32 that any partition has opened or ended. It adds up to 5 bytes to a heartbeat.
- **Test:** `skips_a_missed_day_that_the_other_partitions_have_skipped` in `lotus-sim`.
