# A missed `end-day` uncrossed an auction many hours later

- **Found by:** the independent test of the core under a recorded load.
- **Symptom:** a partition returned 12 hours after `end-day`, before the next scheduled end, and its day orders traded.
- **Cause:** only a scheduled end after the operator's made it overdue. Without a schedule there was no bound.
- **Fix:** it is also overdue after 10 minutes. The 5 s of a scheduled end were rejected: `end-day` during an auction uncrosses one deep book
  in 5 ms, so a venue with thousands would abandon auctions without a fault.
- **Cost:** a partition that is down for over 10 minutes loses its closing auction.
- **Test:** `uncrosses_at_a_missed_or_interrupted_end_by_an_operator_only_if_that_is_on_time` in `lotus-partition`. It replaces a test that
  expected an uncross 15 hours late.
