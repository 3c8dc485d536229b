# `cancel-order` denied an order with a large numeric `ClOrdID`

- **Found by:** the independent test of the rules area.
- **Symptom:** For `11=12345678901234567890`, it said that no such order was open.
- **Cause:** The gateway hashes a decimal `ClOrdID` from 2^63 on, but the command read it only as a native id.
- **Fix:** It tries the hash if the native id cancels nothing.
- **Test:** `cancels_a_fix_order_by_a_decimal_client_order_id_above_63_bits` in `crates/lotus/tests/members/live_market.rs`.
