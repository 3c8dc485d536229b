# A trade cursor skips trades after the restore of a backup of an earlier version

- **Found by:** the independent test of the ledger's rules.
- **Symptom:** After the restore of a backup from before `upgrade finalize`, a trade cursor of the lost history gets no `HistoryLost`, even if the restored cluster has version 5.
  With trades 1 and 2, the backup, the finalization, trades 3 to 5, the restore and trades 13 to 16, the cursor saved after trade 5 returns only trade 16.
  The member keeps the void trades 3 to 5 and never gets 13 to 15. With a backup from after the finalization, it gets `HistoryLost`.
- **Cause:** the restore logs `StartGeneration` under the backup's rules version, 4, and the leader logs `SetRules(5)` only afterwards.
  So `start_numbers` in crates/lotus-ledger/src/generation.rs stores no report count, and `TradeCursors` does not know the generation.
  It is the remainder of [an earlier bug](trade_cursor_skips_trades_after_restore.md).
- **Fix:** `SetRules(5)` stores the count of every generation that lacks one. It follows from the total and from the sessions' last numbers. This also covers a forced recovery
  and a promotion from a log that lacks `SetRules(5)`. Logging the rules before the generation would not: a forced recovery starts the numbers at an earlier entry.
- **First attempt:** it stored the count only while the market was still held closed, to keep the cursors that a generation had issued under version 4. The independent test of the fixes then restored with 0.4.0,
  opened the market, upgraded again, and lost trades with a cursor of the lost history. The two kinds of cursor are the same numbers, so both must be refused.
- **Cost:** in a venue that has had a generation under version 4, the saved cursors get `HistoryLost` once, at the finalization. Their holders read the day again.
  Until then the cursors are those of 0.4.0, because nodes of that release must serve them.
- **Test:** `counts_the_reports_before_a_generation_that_starts_under_rules_version_4` and `counts_the_reports_before_each_generation_that_has_opened_under_rules_version_4` in `lotus-ledger`.
