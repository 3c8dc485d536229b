# Open: `outage_skips_closing_uncross`

- **Found by:** the independent test of the rules area.
- **Symptom:** A partition that is down from before the closing auction until just after the close has no closing uncross, although its day has not ended.
- **Cause:** crates/lotus-days/src/progress.rs, `plan_step`, proposes only the latest stage, so the market goes from continuous to closed. crates/lotus-book/src/auction.rs, `start_phase_change`, has no uncross then.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/rules/outage_skips_closing_uncross.py`, which is expected to fail.
