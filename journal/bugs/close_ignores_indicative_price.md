# A close that takes over an auction ignores its indicative price

- **Found by** the independent test of the rules area.
- **Symptom.** The market closed during a reopening. The feed had indicated 10 at 100, and the unchanged book traded at 92.
- **Cause.** The indication selected the auction-only orders by the current phase, and the uncross by the next one.
- **Fix.** From rules version 5 one function selects them by the current phase. At-the-close orders trade only at the end of a closing auction, as in every other instrument, and otherwise expire with the day. If the collar extends the close, it becomes a closing auction that indicates them.
- **Test.** `trades_at_the_indicative_price_when_the_close_takes_over_a_reopening` in `crates/lotus-ledger/src/tests/auction_prices.rs`.
