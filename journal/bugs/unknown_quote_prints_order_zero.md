# Open: `unknown_quote_prints_order_zero`

- **Found by:** the independent test of the clients area.
- **Symptom:** `lotus order quote` with an unknown outcome prints order id 0, so the documented cancel finds nothing while both quotes rest.
- **Cause:** `run` (lotus/src/commands/order/mod.rs) prints `Action::get_order_id`, which is 0 for a mass quote.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/clients/unknown_quote_prints_order_zero.py`, which is expected to fail.
