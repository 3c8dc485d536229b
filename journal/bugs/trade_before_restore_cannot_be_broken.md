# A trade from before a restore cannot be broken

- **Found by:** a review of the known issues of 0.4.0.
- **Symptom:** `break-trade` [refuses](break_denies_trade_before_restore.md) a trade of the current day that precedes a restore or a forced recovery.
- **Cause:** The new ITCH session has no match number for it, and the translation of the break would panic.
- **Fix:** From rules version 5 the break omits its ITCH messages, as one among renumbered entries already did. That session's volume never had the trade. The trade files, the stream and FIX
  already took the generation of a break from its execution's number.
- **Cost:** a reader that has kept the trade from the ITCH session before the restore learns of the break only from the native feed.
- **Test:** `breaks_a_trade_from_before_a_restore` in `crates/lotus/tests/members/generations.rs`, and `omits_the_break_of_a_trade_from_before_a_restore_from_itch` in `lotus-ledger`.
