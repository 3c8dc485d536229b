# No auction ended after fast clocks were corrected

- **Found by:** the independent test of the rules area.
- **Symptom:** After the documented recovery from fast clocks, no volatility or reopening auction ends, and all timestamps stand still.
- **Cause:** crates/lotus-ledger/src/entries.rs, `apply_header`: `log_time` never decreases. `Ledger::record_phase` and `enforce_collar` set `auction_end` from it, and `TradingDay::find_step` compares with it. The volatility window and the business date without a schedule use it too.
- **Fix:** from rules version 5, the log time follows an entry that is at least a minute earlier, while a day has ended and the next has not opened. The documented recovery passes through that state.
  No auction runs then. A volatility anchor or a quote's fill with a later time counts as old, and a new generation still numbers from above the highest log time.

  Measuring only the auctions by the entries' own timestamps would leave the reports' times and the business date a day ahead. A return during a day would reorder the times of its trades.

  Cost: timestamps can decrease from one day to the next, also if most clocks become slow overnight.
- **Test:** `ends_a_reopening_auction_on_the_day_after_fast_clocks_were_corrected` in `lotus-sim`, and `returns_the_log_time_to_corrected_clocks_only_between_days_from_rules_version_5` in `lotus-ledger`.
