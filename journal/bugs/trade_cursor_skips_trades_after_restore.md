# A trade cursor skipped trades after a restore

- **Found by:** the independent test of the storage area.
- **Symptom:** After a restore, a member's trade page cursor silently skips new trades and hides the lost ones.
- **Cause:** The cursor is the partition's report count, which a generation does not raise, and the request has no generation id. `encode_trade_page` in crates/lotus-feed/src/history/trades.rs even keeps a cursor beyond the end of the log (`.max(cursor)`), and an empty page has the generation id 0. So the member is told `has_day_ended` for a list with void trades and without the standing ones. `lotus stream` has the missing check (`HistoryIdentity`); the member's path does not.
- **Fix:** a generation that starts under rules version 5 stores the partition's report count, and its cursors count from its number, like those of every other stream.
  A cursor between the end of a generation and the number of the next gets `HistoryLost`.

  A generation id appended to the request would protect only programs that send it. The cursors of the first generation keep their values, so its saved cursors
  and nodes of 0.4.0 are unaffected. A restore before the upgrade is finalized therefore still reuses cursors. The restore of a backup from before that had [a fix of its own](trade_cursor_survives_restore_of_earlier_version.md). Like other numbers, cursors can [recur if the clocks go back](generation_after_clock_goes_back.md).
- **Test:** `refuses_the_trade_cursor_of_a_lost_history_and_continues_a_surviving_one` in `crates/lotus/tests/members/generations.rs`, and the unit test of `TradeCursors`.
