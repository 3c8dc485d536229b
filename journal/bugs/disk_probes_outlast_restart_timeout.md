# `rolling-restart` could probe the disks beyond its `--timeout`

- **Found by:** a lead of the independent test of the fixes of trading days, from the code. It was not shown on real nodes.
- **Cause:** only the wait between two probes had a deadline. A check that failed after each probe, and passed at the next poll, repeated without end.
- **Fix:** the repetition has the same deadline, and fails with the last cause.
- **Test:** `stops_at_the_timeout_if_each_probe_fails_and_each_wait_succeeds` in `lotus`.
