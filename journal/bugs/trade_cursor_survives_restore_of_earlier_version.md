# A trade cursor skips trades after the restore of a backup of an earlier version

- **Found by:** the independent test of the ledger's rules.
- **Symptom:** After the restore of a backup from before `upgrade finalize`, a trade cursor of the lost history gets no `HistoryLost`, even if the restored cluster has version 5.
  With trades 1 and 2, the backup, the finalization, trades 3 to 5, the restore and trades 13 to 16, the cursor saved after trade 5 returns only trade 16.
  The member keeps the void trades 3 to 5 and never gets 13 to 15. With a backup from after the finalization, it gets `HistoryLost`.
- **Cause:** the restore logs `StartGeneration` under the backup's rules version, 4, and the leader logs `SetRules(5)` only afterwards.
  So `start_numbers` in crates/lotus-ledger/src/generation.rs stores no report count, and `TradeCursors` does not know the generation.
  It is the remainder of [an earlier bug](trade_cursor_skips_trades_after_restore.md).
- **Fix:** `SetRules(5)` stores the count for the last generation if its market is still held closed. It is the total minus the sessions' reports in that generation. This also covers a forced recovery
  and a promotion from a log that lacks `SetRules(5)`. Logging the rules before the generation would not: a forced recovery starts the numbers at an earlier entry.
- **Cost:** if an operator finalizes between a restore and its opening, a cursor that was saved in between can get `HistoryLost`. Its holder reads the day again.
  A restore to a cluster of version 4 that then trades keeps the cursors of 0.4.0, because nodes of that release must serve them.
- **Test:** `counts_the_reports_before_a_generation_that_starts_under_rules_version_4` in `lotus-ledger`.
