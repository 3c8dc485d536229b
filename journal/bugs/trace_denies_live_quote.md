# Open: `trace_denies_live_quote`

- **Found by:** the independent test of the storage area.
- **Symptom:** `lotus admin trace` says that the journal has no such order for a live quote that `admin orders` lists.
- **Cause:** `Tracer::add_report` in crates/lotus-partition/src/trace.rs sees only reports, and a quote has none until it trades or is canceled.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/storage/trace_denies_live_quote.py`, which is expected to fail.
