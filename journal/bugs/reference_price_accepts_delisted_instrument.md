# `reference-price` accepted a delisted instrument

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** it succeeded for a symbol that `halt` calls unlisted.
- **Cause:** it checked only that a record exists.
- **Fix:** it fails with the same message. A relisted instrument stays halted, so its price can be set before it trades.
- **Test:** `refuses_a_reference_price_for_a_delisted_instrument` in `crates/lotus/tests/members/reference_data.rs`.
