# A change of lot size removed a reduced quote

- **Found by:** the independent test of the controls area.
- **Symptom:** After a change of lot size, reducing a traded quote to whole lots removes it as `InvalidQuantity`.
- **Cause:** `set_quote` (crates/lotus-ledger/src/quotes/mod.rs) sends a replace with the executed plus the open quantity, and `validate_order` checks that total, 23, against the lot size.
- **Fix:** from rules version 5, the book checks the open quantity of a traded quote. That also rejects an open quantity which only its fills had made a whole number of lots.
- **Test:** `checks_the_open_quantity_against_a_new_lot_size_from_rules_version_5` in `crates/lotus-ledger/src/tests/reduced_quotes.rs`.
