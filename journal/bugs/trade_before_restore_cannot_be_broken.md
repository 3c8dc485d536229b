# A trade from before a restore cannot be broken

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** `break-trade` [refuses](break_denies_trade_before_restore.md) a trade of the current day that precedes a restore or a forced recovery.
- **Cause:** The new ITCH session has no match number for it, and the translation of the break would panic.
- **Fix:** Open, and not attempted. That session's volume never had the trade, so from rules version 5 the break could omit its ITCH message. The break's `trade_id` in the trade files and the stream, and its FIX references, must then name the trade's generation instead of its own.
- **Test:** `explains_why_a_trade_from_before_a_restore_cannot_be_broken` covers only the refusal.
