# An outage across the closing auction skipped its uncross

- **Found by:** the independent test of the rules area.
- **Symptom:** A partition that is down from before the closing auction until just after the close has no closing uncross, although its day has not ended.
- **Cause:** crates/lotus-days/src/progress.rs, `plan_step`, proposes only the latest stage, so the market goes from continuous to closed. crates/lotus-book/src/auction.rs, `start_phase_change`, has no uncross then.
- **Fix:** a leader whose market still trades continuously when the close is due first logs the closing auction. It closes only once every instrument has entered that, and accepts only cancels meanwhile.
  The commands are those of version 4. A partition that returns after the end of the day still abandons the auction.
- **Test:** `uncrosses_the_close_after_an_outage_that_spans_its_auction` in `crates/lotus-sim/src/tests/trading_day.rs`.
