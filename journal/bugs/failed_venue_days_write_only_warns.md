# A node kept running after a failed write of `venue-days`

- **Found by:** the simulator, with seed 72000055.
- **Symptom:** the node did not exit after a failed disk operation.
- **Cause:** every error of that write was retried.
- **Fix:** only a full disk is retried. Other errors stop the node, as for its other files.
- **Test:** `exits_after_a_failed_write_of_the_venues_days` in `lotus-sim`.
