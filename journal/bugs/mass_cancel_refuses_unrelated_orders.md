# Open: `mass_cancel_refuses_unrelated_orders`

- **Found by:** the independent test of the controls area.
- **Symptom:** During one firm's large mass cancel, other firms' marketable orders are refused in any book with a stop.
- **Cause:** `decline_if_canceling` (crates/lotus-ledger/src/protection/cancel_jobs.rs): `may_cascade` holds if the book has any stop and any job has yet to pass the book, even if the job has no order there.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/controls/mass_cancel_refuses_unrelated_orders.py`, which is expected to fail.
