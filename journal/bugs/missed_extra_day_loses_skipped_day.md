# A missed extra day and a missed scheduled day left partitions on different days

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** partitions traded days 3 and 4 at once, and the trade file omitted one's trades.
- **Cause:** the returning partition took the day that an operator had opened for the scheduled day that all had missed.
- **Fix:** heartbeats and `venue-days` carry the time of the last opening. A day that opened before a scheduled end is over at that end.
  A partition also skips a day that the others have skipped. Spreading only the skipped day was rejected, because it can arrive after the opening.
- **Test:** `counts_a_missed_day_that_an_operator_has_opened_apart_from_the_scheduled_days` in `lotus-partition`, for both orders of return.
  `ends_no_day_that_an_operator_opens_after_the_clocks_have_gone_back` guards the comparison of times.
