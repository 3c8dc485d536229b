# A member's trade file failed once a part of the day had expired

- **Found by:** the independent test of the storage area.
- **Symptom:** In a market that never closes, `lotus trade-file` fails for good once the first part of the day has expired.
- **Cause:** `encode_trade_page` in crates/lotus-feed/src/history/trades.rs calls only `History::find_trades`. The fallback to `find_archived_trades` exists only in the admin API (commands/node/admin/history.rs).
- **Fix:** the feed port repeats an expired page with the archive directory, through the reader that the admin API has. It does so in a lane and a job queue of its own, because that storage can hang,
  and a member's replay must delay neither other subscribers nor the copies of closed days.

  Cost: one more thread, and one paused replay for 2 s after a page. Two members that read the archive through one node at once evict each other's replay, so that each page starts at the day's first part.
- **Test:** `archives_and_removes_the_journal_before_a_cut_while_the_day_continues` in `crates/lotus/tests/members/storage/mod.rs`.
