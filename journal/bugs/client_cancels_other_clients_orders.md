# A sponsored client cancels another risk group's orders

- **Found by** the independent test of the controls area.
- **Symptom.** A login of risk group 1 named the self-trade group 2 with cancel-resting, and the venue canceled the offers of risk group 2. Without naming any, it canceled its sponsor's ungrouped orders.
- **Cause.** Self-trade prevention compared only the firm and a number that the member chooses, and 0 matches every number.
- **Fix.** From rules version 5 the pool knows each session's risk group. A session in a group cancels only that group's orders; against any other, its incoming order is canceled. Letting different risk groups always trade was rejected: it misses the ungrouped orders, or lets a firm trade with itself against its instruction. The lookup happens only when an order reaches one of its own firm.
- **Test.** `cancels_a_resting_order_only_within_the_scope_of_the_login` in `crates/lotus-ledger/src/tests/market_purchases.rs`.
