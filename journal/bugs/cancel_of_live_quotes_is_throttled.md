# A cancel of live quotes was throttled

- **Found by:** the independent test of the controls area.
- **Symptom:** While another session overdrew the firm's allowance of no-ops, a maker could cancel its quotes in only about 70 instruments.
- **Cause:** The filter took only a cancel of all instruments and both sides for effective.
- **Fix:** A cancel in one instrument is checked against the book, like that of an order, and one in all instruments has a bit for each side. A bit for each instrument was rejected: each order clears the bits, and no gateway limits these cancels.
- **Test:** `admits_one_cancel_of_live_quotes_in_each_instrument_and_scope` in `crates/lotus-partition/src/allowances/tests.rs`.
