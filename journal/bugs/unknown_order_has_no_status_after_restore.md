# After a restore, an order that never existed had no status

- **Found by:** the independent test of the connectors area.
- **Symptom:** a new FIX session got 380=1 instead of 39=8.
- **Cause:** a session's first report was recognized by the number 1, which a later generation skips.
- **Fix:** it is the report without a predecessor. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `knows_that_a_session_without_reports_in_any_generation_has_had_no_order` in `lotus-ledger`.
