# Open: `member_trade_file_fails_after_cut`

- **Found by:** the independent test of the storage area.
- **Symptom:** In a market that never closes, `lotus trade-file` fails for good once the first part of the day has expired.
- **Cause:** `encode_trade_page` in crates/lotus-feed/src/history/trades.rs calls only `History::find_trades`. The fallback to `find_archived_trades` exists only in the admin API (commands/node/admin/history.rs).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/storage/member_trade_file_fails_after_cut.py`, which is expected to fail.
