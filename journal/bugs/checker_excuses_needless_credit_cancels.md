# The checker excused needless credit cancels in an uncross

Status: fixed

- **Found by** a review of `is_needless_cancel` against the manual.
- **Symptom.** From the fifth cancel of an uncross on, the checker accepted that of any order under a credit limit.
- **Cause.** The rule applies after four rises of the price, to a scope that has lost an order. The checker counted cancels, and tested no scope.
- **Fix.** It counts rises, and keeps the scopes that have lacked credit. The ledger passes the stricter check.
- **Test.** `detects_an_auction_sale_above_the_credit_limit_and_a_needless_cancel` in `crates/lotus-check/tests/checker/trading_day.rs`.
