# After a gateway failure, a FIX cancel denied a live order

- **Found by:** the independent test of the FIX area.
- **Symptom:** The session's first replace was rejected, and its gateway was killed. After a reset, a cancel under that `ClOrdID` got 39=8.
- **Cause:** `has_replaces` reached the register only with the next checkpoint.
- **Fix:** Every checkpoint of an open connection sets it, and only the last one, at the close, has the true value. Setting it from the replay would miss a refused replace. Cost: after a connection without a last checkpoint, the cancel of an unknown order gets message j instead of 9.
- **Test:** `gives_no_order_status_for_the_cancel_of_a_replace_whose_gateway_stored_no_last_checkpoint` in `crates/lotus-sim/src/tests/fix_requests.rs`.
