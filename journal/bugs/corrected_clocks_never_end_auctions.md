# Open: `corrected_clocks_never_end_auctions`

- **Found by:** the independent test of the rules area.
- **Symptom:** After the documented recovery from fast clocks, no volatility or reopening auction ends, and all timestamps stand still.
- **Cause:** crates/lotus-ledger/src/entries.rs, `apply_header`: `log_time` never decreases. `Ledger::record_phase` and `enforce_collar` set `auction_end` from it, and `TradingDay::find_step` compares with it. The volatility window and the business date without a schedule use it too.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/rules/corrected_clocks_never_end_auctions.py`, which is expected to fail.
