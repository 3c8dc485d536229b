# Open: `trade_cursor_skips_trades_after_restore`

- **Found by:** the independent test of the storage area.
- **Symptom:** After a restore, a member's trade page cursor silently skips new trades and hides the lost ones.
- **Cause:** The cursor is the partition's report count, which a generation does not raise, and the request has no generation id. `encode_trade_page` in crates/lotus-feed/src/history/trades.rs even keeps a cursor beyond the end of the log (`.max(cursor)`), and an empty page has the generation id 0. So the member is told `has_day_ended` for a list with void trades and without the standing ones. `lotus stream` has the missing check (`HistoryIdentity`); the member's path does not.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/storage/trade_cursor_skips_trades_after_restore.py`, which is expected to fail.
