# The FIX report of a break changed an expired order to canceled

Status: fixed

- **Found by** the independent test of the FIX area.
- **Symptom.** The 150=H of an at-the-opening order that had expired had 39=4.
- **Cause.** A broken side recorded only that its order was canceled.
- **Fix.** From rules version 5, `OrderDetails` records an expiry too, in a third variant of the optional label. The finished orders of the session were not used, because they are bounded. An expiry under version 4 still has 39=4.
- **Test.** `keeps_an_expired_order_expired_in_the_report_of_a_break` in `crates/lotus/tests/members/quickfix/broken_trades.rs`.
