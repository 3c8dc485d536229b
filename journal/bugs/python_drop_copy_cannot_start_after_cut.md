# A Python drop copy could not start once retention had removed a part of the day

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** in a market that never closes, every `DropCopySubscriber` without a position raised `ExpiredError`.
- **Cause:** it could only start with the trading day. The Rust library and `lotus drop-copy` also have a live start.
- **Fix:** `is_live=True` selects that start. It is no automatic fallback, which would hide the gap from a risk system.
- **Test:** `test_drop_copy_starts_live_after_the_start_of_the_day_has_expired`. The reproducing script passes only with that argument.
