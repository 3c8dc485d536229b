# Open: `lot_change_removes_reduced_quote`

- **Found by:** the independent test of the controls area.
- **Symptom:** After a change of lot size, reducing a traded quote to whole lots removes it as `InvalidQuantity`.
- **Cause:** `set_quote` (crates/lotus-ledger/src/quotes/mod.rs) sends a replace with the executed plus the open quantity, and `validate_order` checks that total, 23, against the lot size.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/controls/lot_change_removes_reduced_quote.py`, which is expected to fail.
