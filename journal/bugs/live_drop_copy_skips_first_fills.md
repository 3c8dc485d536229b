# A live Python drop copy omitted the fills right after its opening

- **Found by:** the independent test of the order path's fixes, in [the new live start](python_drop_copy_cannot_start_after_cut.md).
- **Symptom:** an order that was entered after `async with` had returned got no copy in 8 of 20 runs.
- **Cause:** the opening ended at the first login, but a live position is fixed only by `Subscribed`.
- **Fix:** with `is_live`, the opening waits until every partition has a position.
- **Cost:** it times out while a partition is down.
- **Test:** `test_drop_copy_starts_live_after_the_start_of_the_day_has_expired`, whose own wait for the position had hidden this.
