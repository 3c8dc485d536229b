# Two market orders uncross at 0.0001

- **Found by** the independent test of the rules area.
- **Symptom.** After the tick size had grown to twice the last price, two at-the-close market orders traded at 0.0001.
- **Cause.** The reference price rounded to 0, and was then clamped to the lowest price of any instrument.
- **Fix.** From rules version 5 it is clamped to the lowest and the highest valid multiple of the tick size.
- **Test.** `trades_market_orders_at_one_tick_if_the_reference_price_rounds_to_zero` in `crates/lotus-ledger/src/tests/auction_prices.rs`.
