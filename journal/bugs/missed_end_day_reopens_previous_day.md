# A partition that had missed end-day reopened the previous day

- **Found by:** the independent test of the market area.
- **Symptom:** after `phase continuous`, the previous day's orders traded.
- **Cause:** `phase` adopted the venue's day only in a day that had not opened.
- **Fix:** it does so whenever it starts trading anew. A step from an opening phase onwards, or to the closing auction,
  still ends no day, because 0.2.0 can have left different numbers within one session.
- **Test:** `opens_and_ends_the_same_day_in_a_partition_that_has_missed_requests` in `lotus-sim`.
