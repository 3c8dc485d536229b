# The start of an ITCH day took minutes to read

- **Found by:** the independent test of the sizes area.
- **Symptom:** With millions of good-till-cancel orders, a SoupBinTCP subscriber needed minutes to get past the start of a day.
- **Cause:** The restatement is the output of one log entry, and is not recorded. Each page of 65,536 messages loaded a whole snapshot and replayed that entry from its start, at about 1.3 s per million orders.
- **Fix:** A query that is inside one entry continues to its end, up to 2,097,152 messages, which take 84 MB. The feed shares that result like any other, and the queued tasks that it answers are not run.
  Keeping the paused replay for the next page was rejected: it holds all the books, needs an expiry of its own, and serves only one reader's position.
- **Limit:** A partition with more carried orders needs one replay for each 2 million.
- **Test:** `finds_the_whole_start_of_a_day_with_one_replay` in `crates/lotus-partition/src/history/start_tests.rs`.
