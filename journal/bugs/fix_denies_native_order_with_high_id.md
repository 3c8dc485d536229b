# FIX denied a native order with an id of 2^63 or more

- **Found by:** the independent test of the connectors area.
- **Symptom:** a status request and a cancel for the reported name got 39=8.
- **Cause:** reports print the id in decimal, but such a decimal is hashed like any `ClOrdID`.
- **Fix:** the ledger uses the number itself unless the session has a live or recent FIX order of that name. It is a
  rule of format 3; earlier logs replay unchanged.
- **Test:** `finds_a_native_order_by_a_high_decimal_id_unless_a_fix_order_has_that_name` in `lotus-ledger`.
