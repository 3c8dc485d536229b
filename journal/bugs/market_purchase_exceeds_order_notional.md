# A market purchase trades above `max_order_notional` with another risk group

- **Found by** the independent test of the controls area.
- **Symptom.** Under a limit of 10,000, a market purchase with cancel-resting traded 10,485 against another risk group of its firm.
- **Cause.** `can_buy_above` left out all of the firm's offers, also those of another self-trade group, which trade.
- **Fix.** From rules version 5, `scan_offers` applies the match's own test to each offer.
- **Test.** `values_a_purchase_with_the_offers_of_another_risk_group` in `crates/lotus-ledger/src/tests/market_purchases.rs`.
