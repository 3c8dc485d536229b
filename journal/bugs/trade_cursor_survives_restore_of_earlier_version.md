# A trade cursor skips trades after the restore of a backup of an earlier version

- **Found by:** the independent test of the ledger's rules.
- **Symptom:** After the restore of a backup from before `upgrade finalize`, a trade cursor of the lost history gets no `HistoryLost`, even if the restored cluster has version 5.
  With trades 1 and 2, the backup, the finalization, trades 3 to 5, the restore and trades 13 to 16, the cursor saved after trade 5 returns only trade 16.
  The member keeps the void trades 3 to 5 and never gets 13 to 15. With a backup from after the finalization, it gets `HistoryLost`.
- **Cause:** the restore logs `StartGeneration` under the backup's rules version, 4, and the leader logs `SetRules(5)` only afterwards.
  So `start_numbers` in crates/lotus-ledger/src/generation.rs stores no report count, and `TradeCursors` does not know the generation.
  It is the remainder of [an earlier bug](trade_cursor_skips_trades_after_restore.md).
- **Fix:** open. Two options are untried: a restore that creates a cluster of version 5 logs `SetRules(5)` before its generation, or the ledger stores the count when the rules version rises directly after a generation.
- **Test:** `known_issue_trade_cursor_survives_restore_of_earlier_version` in `lotus-ledger`. It assumes the restore's present order of commands, so the first option needs a test of the restore instead.
