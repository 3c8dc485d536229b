# A repeated `cut-journal` cut twice

- **Found by:** the independent test of the admitted area.
- **Symptom:** The command timed out and was run again. Retention counted both cuts, and removed the part with the latest trades.
- **Cause:** Each run asked for one cut more than any partition had.
- **Fix:** The command records its cut in the operator's directory until it is confirmed. The next run completes a recorded cut,
  or one that only some partitions have, and says so. The lowest count alone is insufficient, because the first cut can finish
  after its timeout. If the directory cannot be written, the command warns and continues, because it is the remedy for a full
  disk.
- **Test:** `cuts_the_journal_once_when_the_command_is_repeated_after_its_timeout` in `crates/lotus/tests/members/trading_day.rs`.
