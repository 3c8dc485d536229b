# After a short pause, a node rejected a confirmed new secret

- **Found by:** the independent test of the schedule and command fixes.
- **Symptom:** a login got `BadCredentials` at a node that had paused for 0.4 s during `add-login`.
- **Cause:** a pause counted as an absence from 500 ms, but a command omits a node after 250 ms.
- **Fix:** it counts from 200 ms, and the command's limit derives from that.
- **Test:** `rejects_no_secret_that_was_added_during_a_pause_or_cut_of_the_gateway` in `lotus-sim`.
