# A first uncross trades between the ticks

- **Found by** the independent test of the rules area.
- **Symptom.** An offer at 10.01 and a bid at 10.21 queued, the tick size became 0.05, and they traded at 10.11.
- **Cause.** Without a reference price, the distance from the lowest price was rounded, and not the price.
- **Fix.** From rules version 5 the middle is rounded down to a tick. If that is below the range, the price is the range's lowest limit.
- **Test.** `rounds_a_first_price_down_to_the_new_tick_size` in `crates/lotus-ledger/src/tests/auction_prices.rs`.
